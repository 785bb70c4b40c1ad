/** Times single operations through the Java client, HTTP and the command line, on small and large inputs. */
@NullMarked
package io.arcstore.bench.operations;

import org.jspecify.annotations.NullMarked;
