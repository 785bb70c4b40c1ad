package io.arcstore.routing;

/** The state that all calls of one router share. */
record RouterContext(Dispatcher dispatcher, RouteTable table, HedgePolicy hedgePolicy, ClusterMonitor monitor) {}
