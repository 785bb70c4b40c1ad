/** The commands that change a running cluster through its controller. */
@NullMarked
package io.arcstore.cli.admin;

import org.jspecify.annotations.NullMarked;
