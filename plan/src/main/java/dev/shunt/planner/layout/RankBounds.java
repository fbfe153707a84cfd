package dev.shunt.planner.layout;

import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Type;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/** How many of a partition's first rows a filter can pass. */
final class RankBounds {
    private RankBounds() {}

    /** How far a stack must count. A write reads as many rows, and there is room to raise a limit without another call. */
    static OptionalLong onAStack(Rows rows, Instance ranking) {
        return LongStream.of(1, 10, 100, 1_000)
                .filter(bound -> ranking.atom() instanceof Atom.Ranked ranked
                        && ranked.isRowNumber()
                        && isWithin(bound, rows, ranking))
                .findFirst();
    }

    static boolean isWithin(long bound, Rows rows, Instance ranking) {
        return !rows.conditions().isEmpty()
                && TermLogic.implies(Terms.and(rows.conditions()), ranksWithin(bound, ranking));
    }

    static Term ranksWithin(long bound, Instance ranking) {
        return Terms.test(
                Function.LESS_OR_EQUAL, ranking.leaf(new Attribute.Rank()), Terms.literal(bound, Type.BIGINT));
    }
}
