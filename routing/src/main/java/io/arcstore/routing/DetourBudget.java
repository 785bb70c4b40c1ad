package io.arcstore.routing;

/**
 * Limits the first attempts that bypass a leader which only this client finds slow, and that are then sent back to it. Under load
 * every node looks slow at times without handing over a leadership.
 */
final class DetourBudget {
    private static final int CALLS_PER_DETOUR = 50;
    private static final int MAX_CREDIT_CALLS = 32 * CALLS_PER_DETOUR;

    private int creditCalls = MAX_CREDIT_CALLS;

    void recordCall() {
        creditCalls = Math.min(creditCalls + 1, MAX_CREDIT_CALLS);
    }

    boolean allowsDetour() {
        return creditCalls >= CALLS_PER_DETOUR;
    }

    void recordFruitlessDetour() {
        creditCalls -= CALLS_PER_DETOUR;
    }
}
