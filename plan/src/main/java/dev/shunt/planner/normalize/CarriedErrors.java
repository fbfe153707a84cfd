package dev.shunt.planner.normalize;

import dev.shunt.expression.Function;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Keeps the check of a subquery's carried failure from working while the subquery does not fail. */
final class CarriedErrors {
    private CarriedErrors() {}

    /**
     * Relations whose one column fails just if this one's does. As a condition, an error keeps all other rows out of a join without a
     * key.
     */
    static List<NormalRelation> narrowed(NormalRelation watched) {
        Term culprit = watched.columns().getFirst();
        var errors = new LinkedHashSet<Term>();
        if (!isIn(culprit) || Risks.canFail(withoutErrors(culprit, errors))) {
            return List.of(watched);
        }
        List<Term> lean = List.of(withoutValues(culprit));
        var rows = new NormalRelation(watched.rows().supplying(lean), lean);
        return PendingConditions.joinedParts(rows).size() <= 1
                ? List.of(rows)
                : errors.stream()
                        .map(error -> PendingConditions.withPartSealed(rows.where(Terms.present(error)), error))
                        .toList();
    }

    /** Fails for the same rows, if only errors make it fail. A change of a value that it no longer reads does not reach the check. */
    private static Term withoutValues(Term term) {
        if (!(term instanceof Term.Call call) || !isIn(call)) {
            return Terms.literal(null, term.type());
        }
        var arguments = new ArrayList<>(call.arguments());
        int last = arguments.size() - 1;
        for (int at = 0; at <= last; at++) {
            boolean decidesNothing = switch (call.function()) {
                case UNLESS_FAILED, COALESCE -> at == last;
                case CASE -> at == last || at % 2 == 1;
                default -> false;
            };
            if (decidesNothing) {
                arguments.set(at, withoutValues(arguments.get(at)));
            }
        }
        return Terms.call(call.function(), call.type(), arguments);
    }

    private static Term withoutErrors(Term term, Set<Term> errors) {
        if (!(term instanceof Term.Call call) || !isIn(call)) {
            return term;
        }
        if (call.function() == Function.UNLESS_FAILED) {
            errors.add(call.argument(0));
            return withoutErrors(call.argument(1), errors);
        }
        return Terms.call(
                call.function(),
                call.type(),
                call.arguments().stream()
                        .map(argument -> withoutErrors(argument, errors))
                        .toList());
    }

    static boolean isIn(Term term) {
        return term instanceof Term.Call call
                && (call.function() == Function.UNLESS_FAILED
                        || call.arguments().stream().anyMatch(CarriedErrors::isIn));
    }
}
