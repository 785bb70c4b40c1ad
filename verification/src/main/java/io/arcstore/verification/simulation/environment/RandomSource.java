package io.arcstore.verification.simulation.environment;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A seeded generator. Each part of a run forks its own, so that a change in one part disturbs the others little. */
public final class RandomSource implements RandomGenerator {
    private final SplittableRandom generator;

    public RandomSource(long seed) {
        this.generator = new SplittableRandom(seed);
    }

    @Override
    public long nextLong() {
        return generator.nextLong();
    }

    public RandomSource fork() {
        return new RandomSource(nextLong());
    }

    public boolean drawChance(double probability) {
        return probability > 0 && nextDouble() < probability;
    }

    /** Draws from {@code min} to {@code max}, both positive, with each order of magnitude equally likely. */
    public long drawLogUniform(long min, long max) {
        return (long) (min * StrictMath.exp(nextDouble() * StrictMath.log((double) max / min)));
    }

    /** Draws from {@code min} to {@code max} inclusive, with a third of the results at each end. */
    public int drawBoundaryBiased(int min, int max) {
        return switch (nextInt(3)) {
            case 0 -> min;
            case 1 -> max;
            default -> nextInt(min, max + 1);
        };
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(nextInt(elements.size()));
    }

    /** Draws {@code count} distinct elements, or all of them if there are fewer, in random order. */
    public <T> List<T> drawElements(List<T> elements, int count) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, this);
        return List.copyOf(shuffled.subList(0, Math.min(count, shuffled.size())));
    }
}
