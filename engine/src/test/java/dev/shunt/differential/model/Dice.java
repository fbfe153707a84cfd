package dev.shunt.differential.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** All the choices of one run, and its supply of names that were never used before. */
public final class Dice {
    private final SplittableRandom random;
    private final long seed;
    private int names;
    private boolean indexes;

    public Dice(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
    }

    /**
     * Every third seed draws what analysts mostly write: plain columns, and groups on groups, many views deep. Wilder SQL
     * seldom lets the planner keep state, and so would leave its rules untried.
     */
    boolean tame() {
        return seed % 3 == 0;
    }

    /** Every fourth seed draws mostly stars and snowflakes: many joins, each on a whole key. */
    boolean joinsByKeys() {
        return seed % 4 == 2;
    }

    /** From now on, the graphs of this run have {@link Indexes}. */
    public Dice withIndexes() {
        indexes = true;
        return this;
    }

    boolean drawsIndexes() {
        return indexes;
    }

    public long seed() {
        return seed;
    }

    /** Both ends are included. */
    public int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    public boolean percent(int chance) {
        return random.nextInt(100) < chance;
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    @SafeVarargs
    public final <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    <T> Optional<T> any(Stream<T> choices) {
        List<T> all = choices.toList();
        return all.isEmpty() ? Optional.empty() : Optional.of(pick(all));
    }

    <T> List<T> several(int least, int most, Supplier<T> draw) {
        return Stream.generate(draw).limit(between(least, most)).toList();
    }

    <T> List<T> shuffled(List<T> items) {
        var copy = new ArrayList<>(items);
        Collections.shuffle(copy, random);
        return copy;
    }

    String name(String prefix) {
        return prefix + "_" + ++names;
    }
}
