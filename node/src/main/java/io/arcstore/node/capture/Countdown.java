package io.arcstore.node.capture;

/** Joins parallel tasks of one event loop. */
final class Countdown implements Runnable {
    private final Runnable onComplete;
    private int remainingCount;

    private Countdown(int count, Runnable onComplete) {
        this.remainingCount = count;
        this.onComplete = onComplete;
    }

    /** Runs {@code onComplete} once the result has been run {@code count} times, and so at once for 0. */
    static Runnable start(int count, Runnable onComplete) {
        Countdown countdown = new Countdown(count + 1, onComplete);
        countdown.run();
        return countdown;
    }

    @Override
    public void run() {
        if (--remainingCount == 0) {
            onComplete.run();
        }
    }
}
