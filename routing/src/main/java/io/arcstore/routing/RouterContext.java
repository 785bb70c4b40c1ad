package io.arcstore.routing;

import io.arcstore.protocol.RequestClass;

/** The state that all calls of one router share. */
record RouterContext(
        Dispatcher dispatcher,
        RouteTable table,
        HedgePolicy hedgePolicy,
        RetryBudget retryBudget,
        DetourBudget detourBudget,
        ClusterMonitor monitor,
        RequestClass requestClass) {}
