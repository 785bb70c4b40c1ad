/** The commands that read and write documents, and report where they are. */
@NullMarked
package io.arcstore.cli.data;

import org.jspecify.annotations.NullMarked;
