/** The backup format and its writer. See docs/operating/backup.md. */
@NullMarked
package io.arcstore.cli.backup;

import org.jspecify.annotations.NullMarked;
