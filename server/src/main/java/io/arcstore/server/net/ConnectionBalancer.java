package io.arcstore.server.net;

import java.util.Arrays;

/** Spreads connections over loops by their recent frames, with few moves. */
final class ConnectionBalancer {
    /** A loop may exceed the mean by this factor. */
    private static final double MAX_LOAD_RATIO = 1.15;

    /** A move takes the loops some system calls, so one round is limited to this many, or to an eighth of the connections. */
    private static final int MAX_MOVE_COUNT = 64;

    private ConnectionBalancer() {}

    /**
     * Returns the loop of each connection, from 0 to {@code loopCount} - 1, or its present value.
     *
     * @param loopIndexes the present loop of each connection, or -1 if that should serve no clients
     * @param loads the positive load of each connection
     */
    static int[] assignLoops(int[] loopIndexes, double[] loads, int loopCount) {
        int[] assigned = loopIndexes.clone();
        double[] loopLoads = new double[loopCount];
        for (int index = 0; index < loads.length; index++) {
            if (assigned[index] >= 0) {
                loopLoads[assigned[index]] += loads[index];
            }
        }
        double maxLoad = MAX_LOAD_RATIO * Arrays.stream(loads).sum() / loopCount;
        int remainingMoves = Math.max(MAX_MOVE_COUNT, loads.length / 8);
        for (int index = 0; index < loads.length && remainingMoves > 0; index++) {
            int source = assigned[index];
            if (source >= 0 && loopLoads[source] <= maxLoad) {
                continue;
            }
            int target = findLeastLoaded(loopLoads);
            if (source < 0 || MAX_LOAD_RATIO * (loopLoads[target] + loads[index]) < loopLoads[source]) {
                if (source >= 0) {
                    loopLoads[source] -= loads[index];
                }
                loopLoads[target] += loads[index];
                assigned[index] = target;
                remainingMoves--;
            }
        }
        return assigned;
    }

    private static int findLeastLoaded(double[] loopLoads) {
        int least = 0;
        for (int index = 1; index < loopLoads.length; index++) {
            least = loopLoads[index] < loopLoads[least] ? index : least;
        }
        return least;
    }
}
