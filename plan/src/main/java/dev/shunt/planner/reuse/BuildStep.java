package dev.shunt.planner.reuse;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Part;
import java.util.List;

/**
 * How one part that is not live comes to be.
 *
 * @param view the view on whose account it does
 * @param during its edges until the swap
 */
public record BuildStep(Part part, Method method, String view, List<Edge> during) {
    public enum Method {
        /** It starts as a fork of live state, and takes the rows that differ. */
        PATCH,
        /** It holds, until the swap, the rows by which a side of a join differs. */
        SET_ASIDE,
        /** It is computed from its inputs, but into a fork of live state, so that only the rows that differ change. */
        RECOMPUTE,
        /** It is an accumulator for groups that are there without it. */
        EXTEND,
        /** It is added up from finer live groups. */
        ROLL_UP,
        /** It is added up from finer live groups of other rows, and takes the rows that differ. */
        PATCHED_ROLL_UP,
        /** It has the runs of a live index or ranking, and further columns beside them. */
        ADD_COLUMNS,
        /** It is a live index or ranking over again, with other columns. */
        WIDEN,
        /** It is an index of rows that other state already holds. */
        INDEX,
        /** It is a copy of rows beside those that look them up, or the demand or referrers for one. */
        COPY,
        /** It is such a live one over again, for a store that only gains columns. It shares all its rows. */
        KEEP_COPY,
        /** It holds the rows that fail. */
        CHECK,
        /** The same, as a fork of a live check that tests the rows which differ. */
        RECHECK,
        /** It is computed from nothing but its inputs. */
        BUILD;

        /** Whether the part has the rows of a live one, and other columns. */
        boolean widens() {
            return this == ADD_COLUMNS || this == WIDEN;
        }

        /** Whether the part starts with the rows of a live one. */
        boolean forks() {
            return this == PATCH || this == RECOMPUTE || this == RECHECK || this == KEEP_COPY;
        }
    }

    /** Any other check evaluates an expression of the view, to see whether it fails. */
    public boolean checksOnlyALimit() {
        return (method == Method.CHECK || method == Method.RECHECK)
                && during.stream()
                        .noneMatch(edge -> edge.columns().getFirst() instanceof Expression.Call failure
                                && failure.function() == Function.FAILURE_OF);
    }
}
