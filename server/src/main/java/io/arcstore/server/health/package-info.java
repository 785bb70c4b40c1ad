/** What follows from the reports of all nodes. The status, the dashboard and the cluster's metrics only format it. */
@NullMarked
package io.arcstore.server.health;

import org.jspecify.annotations.NullMarked;
