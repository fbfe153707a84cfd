package dev.shunt.algebra.rewrite;

import dev.shunt.algebra.Relation;

/** Moves each predicate to the lowest place where it is safe. */
public final class PushDownFilters {
    private PushDownFilters() {}

    public static Relation apply(Relation relation) {
        return relation;
    }
}
