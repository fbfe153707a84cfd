package dev.shunt.sql;

import dev.shunt.algebra.Relation;
import dev.shunt.sql.bind.Binding;
import dev.shunt.sql.bind.Subqueries;
import dev.shunt.sql.decorrelate.CarriedKeys;
import dev.shunt.sql.decorrelate.Carrying;
import dev.shunt.sql.decorrelate.Carrying.Kind;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Chooses how the subqueries of a view or statement are kept from failing for rows that nothing uses. They have guards, or carry
 * their failures where a guard falls short. Both make it larger, and one that fits only without them does without.
 *
 * @param fresh gives a binding for each attempt
 */
record SubqueryChoice<T>(Supplier<Binding> fresh, Function<Binding, T> binder, Function<T, Relation> rowsOf) {
    T bind(Subqueries way) {
        return switch (way) {
            case GUARDED -> {
                Binding binding = fresh.get().with(way);
                Optional<T> guarded = unlessTooLarge(binding);
                Carrying learnt = binding.carrying();
                Kind values = binding.needlessFailure().isPresent() ? Kind.ALL_VALUES : Kind.VALUES;
                yield carried(learnt.wants(Kind.LATERALS), way, learnt.next(Set.of(values, Kind.LATERALS)))
                        .or(() -> carried(
                                values == Kind.ALL_VALUES || learnt.wants(values), way, learnt.next(Set.of(values))))
                        .or(() -> guarded)
                        .orElseGet(() -> bind(Subqueries.UNGUARDED));
            }
            case CARRYING_FAILURES ->
                carried(true, way, new Carrying().next(Set.of(Kind.ALL_VALUES)))
                        .orElseGet(() -> bind(Subqueries.GUARDED));
            case KEEPING_WITNESSES -> unlessTooLarge(fresh.get().with(way)).orElseGet(() -> bind(Subqueries.UNGUARDED));
            case UNGUARDED, UNORDERED -> binder.apply(fresh.get().with(way));
        };
    }

    private Optional<T> carried(boolean isWanted, Subqueries way, Carrying carrying) {
        if (!isWanted) {
            return Optional.empty();
        }
        try {
            return unlessTooLarge(fresh.get().with(way).carrying(carrying))
                    .filter(bound -> !CarriedKeys.obstructJoinIn(rowsOf.apply(bound)));
        } catch (Carrying.Declined _) {
            return Optional.empty();
        }
    }

    private Optional<T> unlessTooLarge(Binding binding) {
        try {
            return Optional.of(binder.apply(binding));
        } catch (SourceError error) {
            if (error.state() != SqlState.LIMIT_EXCEEDED) {
                throw error;
            }
            return Optional.empty();
        }
    }
}
