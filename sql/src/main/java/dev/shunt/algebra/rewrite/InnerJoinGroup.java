package dev.shunt.algebra.rewrite;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * Adjacent inner joins, taken apart into inputs and predicates and put together again so that no join is a cross join
 * unless it has to be. The inputs keep the order in which they were written as far as that allows.
 */
final class InnerJoinGroup {
    /** An input, and the position of its columns among those of all inputs as written. */
    private record Input(Relation relation, int start, int end) {
        boolean holds(int column) {
            return column >= start && column < end;
        }
    }

    private final List<Input> waiting = new ArrayList<>();
    private final List<Expression> predicates = new ArrayList<>();
    private final BitSet joined = new BitSet();
    private final Relation.Join written;
    /** Where each column as written lies in the new tree. */
    private final int[] positions;

    InnerJoinGroup(Relation.Join written, List<Expression> fromAbove) {
        this.written = written;
        this.positions = new int[written.types().size()];
        flatten(written, 0);
        predicates.addAll(fromAbove);
        predicates.addAll(ConstantCarrier.conclusions(predicates));
    }

    Relation rebuild() {
        Relation tree = admit(waiting.getFirst());
        while (!waiting.isEmpty()) {
            Optional<Input> safe = firstWaiting((input, predicate) -> isKey(input, predicate) && isSafe(predicate));
            Input next = safe.or(() -> firstWaiting(this::isKey))
                    .or(() -> firstWaiting(this::links))
                    .orElse(waiting.getFirst());
            // A key that can fail is used only where the join would otherwise have none, as PostgreSQL must too.
            List<Expression> condition = Predicates.take(
                    predicates,
                    predicate -> links(next, predicate)
                            && (isSafe(predicate) || (safe.isEmpty() && isKey(next, predicate))));
            tree = new Relation.Join(JoinKind.INNER, tree, admit(next), Expressions.and(moved(condition)));
        }
        tree = PushDownFilters.filter(tree, moved(predicates));
        List<Expression> columns = Expressions.identity(written.types());
        return moved(columns).equals(columns) ? tree : new Relation.Project(tree, moved(columns));
    }

    private void flatten(Relation relation, int start) {
        if (relation instanceof Relation.Join join && join.kind() == JoinKind.INNER) {
            flatten(join.left(), start);
            flatten(join.right(), start + join.left().types().size());
            predicates.addAll(Predicates.split(Expressions.shift(join.condition(), start)));
        } else if (relation instanceof Relation.Filter filter
                && filter.input() instanceof Relation.Join join
                && join.kind() == JoinKind.INNER) {
            flatten(join, start);
            predicates.addAll(Predicates.split(Expressions.shift(filter.condition(), start)));
        } else {
            waiting.add(new Input(relation, start, start + relation.types().size()));
        }
    }

    /** Gives the input its place in the tree, and the predicates that concern it alone. */
    private Relation admit(Input input) {
        waiting.remove(input);
        int offset = joined.cardinality();
        for (int column = input.start(); column < input.end(); column++) {
            positions[column] = offset + column - input.start();
        }
        joined.set(input.start(), input.end());
        List<Expression> own = Predicates.take(
                predicates, predicate -> isSafe(predicate) && Predicates.usesOnly(predicate, input::holds));
        return PushDownFilters.push(input.relation(), PushDownFilters.shifted(own, -input.start()));
    }

    private Optional<Input> firstWaiting(BiPredicate<Input, Expression> test) {
        return waiting.stream()
                .filter(input -> predicates.stream().anyMatch(predicate -> test.test(input, predicate)))
                .findFirst();
    }

    /** Whether the predicate needs both this input and the tree so far, and nothing else. */
    private boolean links(Input input, Expression predicate) {
        return Predicates.usesOnly(predicate, column -> input.holds(column) || joined.get(column))
                && !Predicates.usesOnly(predicate, input::holds)
                && !Predicates.usesOnly(predicate, joined::get);
    }

    private boolean isKey(Input input, Expression predicate) {
        return predicate instanceof Call call
                && (call.function() == Function.EQUAL || call.function() == Function.NOT_DISTINCT)
                && links(input, predicate)
                && call.arguments().stream()
                        .allMatch(side ->
                                Predicates.usesOnly(side, input::holds) || Predicates.usesOnly(side, joined::get));
    }

    private List<Expression> moved(List<Expression> expressions) {
        return expressions.stream()
                .map(expression -> Expressions.remap(expression, column -> positions[column]))
                .toList();
    }

    private static boolean isSafe(Expression predicate) {
        return !Facts.canFail(predicate);
    }
}
