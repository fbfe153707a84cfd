package dev.shunt.expression;

import java.util.EnumSet;
import java.util.Set;

/** Finds the functions that some SQL needs. The bound result does not tell, as it lacks the calls of constants and of unused columns. */
public final class UsedFunctions {
    private static final ScopedValue<Set<Function>> FOUND = ScopedValue.newInstance();

    private UsedFunctions() {}

    /** Those of all calls that this thread makes meanwhile. */
    public static Set<Function> during(Runnable binding) {
        Set<Function> found = EnumSet.noneOf(Function.class);
        ScopedValue.where(FOUND, found).run(binding);
        return found;
    }

    static void note(Function function) {
        if (FOUND.isBound()) {
            FOUND.get().add(function);
        }
    }
}
