/** The audit log: who has changed, copied or deleted what, and who was refused. */
@NullMarked
package io.arcstore.server.audit;

import org.jspecify.annotations.NullMarked;
