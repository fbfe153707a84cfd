package dev.shunt.planner.mutation;

import java.util.BitSet;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Decides the planner's conditions during one call. Mutant {@code 2n} forces condition n to false, and {@code 2n + 1} to true. */
public final class Switches {
    private static final ScopedValue<Switches> CURRENT = ScopedValue.newInstance();

    private final int forced;
    private final long mostDecisions;
    private final BitSet effective = new BitSet();
    private long decisions;

    /** Forces nothing. */
    Switches() {
        this(-1, Long.MAX_VALUE);
    }

    private Switches(int forced, long mostDecisions) {
        this.forced = forced;
        this.mostDecisions = mostDecisions;
    }

    /** For the same call again. A mutant can loop for ever, so it may decide only some times as often as this one has. */
    Switches forcing(int mutant) {
        return new Switches(mutant, 10_000 + 10 * decisions);
    }

    <T> T call(Supplier<T> planning) {
        return ScopedValue.where(CURRENT, this).call(planning::get);
    }

    /** The mutants that would have decided something differently. */
    BitSet effective() {
        return effective;
    }

    /** {@link SwitchingLoader} passes each condition's value through here. */
    public static boolean decide(boolean value, int condition) {
        if (!CURRENT.isBound()) {
            return value;
        }
        Switches switches = CURRENT.get();
        if (++switches.decisions > switches.mostDecisions) {
            throw new IllegalStateException("the planner does not end");
        }
        int contrary = 2 * condition + (value ? 0 : 1);
        switches.effective.set(contrary);
        return value != (contrary == switches.forced);
    }

    /** For a condition that is a method reference, as in {@code filter(live::has)}. */
    public static <T> Predicate<T> decide(Predicate<T> test, int condition) {
        return value -> decide(test.test(value), condition);
    }
}
