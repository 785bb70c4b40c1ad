/** The text that commands share: sizes in arguments, results, tables and errors. */
@NullMarked
package io.arcstore.cli.console;

import org.jspecify.annotations.NullMarked;
