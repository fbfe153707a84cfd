package dev.shunt.planner.layout;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.normalize.Risks;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A bound that can fail, such as {@code at + INTERVAL '1 day'}, is watched on the pairs that its join would have without it: all of a key's.
 * So the check joins each side's failing rows to the other side. Their index is empty for as long as the view is sound.
 *
 * <p>Safety: a test fails only if one of its operands does, so every failing pair passes one of these conditions.
 */
final class FailingSides {
    private static final Set<Function> TESTS = EnumSet.of(
            Function.AND, Function.OR, Function.NOT, Function.IS_NULL, Function.LESS, Function.LESS_OR_EQUAL);

    /** Each is a join of its own. */
    private static final int MOST_CONDITIONS = 3;

    private FailingSides() {}

    /** A condition for each set of instances whose values can make a FAILURE_OF come true. Empty if it takes a pair to fail. */
    static List<Term> of(Term failure) {
        if (!(failure instanceof Term.Call call && call.function() == Function.FAILURE_OF)) {
            return List.of();
        }
        var bySide = new LinkedHashMap<Set<Instance>, List<Term>>();
        culpritsIn(call.argument(0))
                .distinct()
                .forEach(value -> bySide.computeIfAbsent(instancesOf(value), _ -> new ArrayList<>())
                        .add(Terms.present(Terms.call(Function.FAILURE_OF, Type.TEXT, value))));
        Set<Instance> all = instancesOf(failure);
        return bySide.size() > MOST_CONDITIONS || (all.size() > 1 && bySide.containsKey(all))
                ? List.of()
                : bySide.values().stream()
                        .map(tests ->
                                tests.size() == 1 ? tests.getFirst() : Terms.call(Function.OR, Type.BOOLEAN, tests))
                        .toList();
    }

    /** Whether the rows have such a condition. */
    static boolean isOne(Rows rows) {
        return rows.conditions().stream().anyMatch(FailingSides::asksForFailure);
    }

    private static boolean asksForFailure(Term condition) {
        return condition instanceof Term.Call call
                && (call.function() == Function.OR
                        ? call.arguments().stream().allMatch(FailingSides::asksForFailure)
                        : call.function() == Function.NOT
                                && call.argument(0) instanceof Term.Call isNull
                                && isNull.function() == Function.IS_NULL
                                && isNull.argument(0) instanceof Term.Call failure
                                && failure.function() == Function.FAILURE_OF);
    }

    private static Stream<Term> culpritsIn(Term value) {
        if (value instanceof Term.Call call && TESTS.contains(call.function())) {
            return call.arguments().stream().flatMap(FailingSides::culpritsIn);
        }
        return Stream.of(value)
                .filter(_ -> Facts.canFail(Terms.toExpression(value, leaf -> new Expression.Column(0, leaf.type())))
                        || Risks.canOutgrowLimit(value));
    }

    private static Set<Instance> instancesOf(Term term) {
        return Terms.leaves(term).stream().map(Term.Leaf::instance).collect(Collectors.toSet());
    }
}
