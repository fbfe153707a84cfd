package dev.shunt.planner.form;

import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;

/** Terms that name a stretch of time. */
public final class Periods {
    private static final List<String> OVER_A_DAY = List.of("year", "quarter", "month", "week");
    private static final List<String> UP_TO_A_DAY = List.of("day", "hour", "minute", "second");

    private Periods() {}

    /** Whether the term is a day or a truncated time, of which any one thing has a modest number. */
    public static boolean isPeriod(Term term) {
        return term.type().kind() == Type.Kind.DATE
                || (term instanceof Term.Call call && call.function() == Function.DATE_TRUNC);
    }

    /** The usual ways to name a period around a date or time, longest first. None for other types. */
    static List<Term> around(Term moment) {
        if (moment.type().kind() != Type.Kind.DATE && moment.type().kind() != Type.Kind.TIMESTAMP) {
            return List.of();
        }
        var periods = new ArrayList<Term>();
        for (String unit : OVER_A_DAY) {
            periods.add(truncate(unit, moment));
            periods.add(Terms.cast(truncate(unit, moment), Type.DATE));
        }
        periods.add(Terms.cast(moment, Type.DATE));
        UP_TO_A_DAY.forEach(unit -> periods.add(truncate(unit, moment)));
        return periods;
    }

    private static Term truncate(String unit, Term moment) {
        return Terms.call(
                Function.DATE_TRUNC,
                Type.TIMESTAMP,
                Terms.literal(unit, Type.TEXT),
                Terms.cast(moment, Type.TIMESTAMP));
    }
}
