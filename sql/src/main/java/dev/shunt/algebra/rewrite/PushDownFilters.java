package dev.shunt.algebra.rewrite;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.Relation.Aggregate;
import dev.shunt.algebra.Relation.Filter;
import dev.shunt.algebra.Relation.Join;
import dev.shunt.algebra.Relation.Project;
import dev.shunt.algebra.Relation.Rank;
import dev.shunt.algebra.Relation.Scan;
import dev.shunt.algebra.Relation.SetOperation;
import dev.shunt.algebra.Relation.Sort;
import dev.shunt.algebra.Relation.Values;
import dev.shunt.algebra.SetOperator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Moves each predicate to the lowest place where it is safe, and turns comma joins into a connected tree. The result
 * has the same columns and rows.
 *
 * <p>A predicate that can fail moves only past projections and UNION ALL, where it still meets the same rows. It never
 * sinks into one side of a join, because there it would meet rows that the join discards.
 */
public final class PushDownFilters {
    private PushDownFilters() {}

    public static Relation apply(Relation relation) {
        return push(relation, List.of());
    }

    static Relation push(Relation relation, List<Expression> fromAbove) {
        var predicates = new ArrayList<>(fromAbove);
        Relation rewritten = switch (relation) {
            case Scan _, Values _ -> relation;
            case Filter(Relation input, Expression condition) ->
                push(input, Lists.concatenate(Predicates.split(condition), takeAll(predicates)));
            case Project(Relation input, List<Expression> columns) ->
                new Project(push(input, substituted(takeAll(predicates), columns)), columns);
            case Join join -> intoJoin(join, predicates);
            case Aggregate aggregate -> intoAggregate(aggregate, predicates);
            case Rank rank -> intoRank(rank, predicates);
            case Relation.Window window ->
                new Relation.Window(
                        push(window.input(), takeOnPartition(predicates, window, window.partition())),
                        window.partition(),
                        window.order(),
                        window.calls());
            case Relation.Expand(Relation input, Expression count) ->
                new Relation.Expand(
                        push(
                                input,
                                takeSafe(
                                        predicates,
                                        column -> column < input.types().size())),
                        count);
            case SetOperation operation -> intoSetOperation(operation, predicates);
            case Sort sort -> intoSort(sort, predicates);
        };
        return filter(rewritten, predicates);
    }

    static Relation filter(Relation input, List<Expression> predicates) {
        return predicates.isEmpty()
                ? input
                : new Filter(
                        input, Expressions.and(predicates.stream().distinct().toList()));
    }

    static List<Expression> shifted(List<Expression> predicates, int distance) {
        return predicates.stream()
                .map(predicate -> Expressions.shift(predicate, distance))
                .toList();
    }

    // Each method below takes from the list the predicates that it places. The rest stay above its result.

    private static Relation intoAggregate(Aggregate aggregate, List<Expression> predicates) {
        List<Expression> keys = aggregate.keys();
        // A global aggregate has its row even when no input passes, so not even a constant may sink below it.
        List<Expression> onKeys = keys.isEmpty() ? List.of() : takeOnWholeGroups(predicates, keys);
        return new Aggregate(push(aggregate.input(), substituted(onKeys, keys)), keys, aggregate.calls());
    }

    private static Relation intoRank(Rank rank, List<Expression> predicates) {
        return new Rank(
                push(rank.input(), takeOnPartition(predicates, rank, rank.partition())),
                rank.kind(),
                rank.partition(),
                rank.order());
    }

    /** Removing whole partitions changes nothing in the others. A predicate that can tell 1.0 from 1.00 might split one. */
    private static List<Expression> takeOnPartition(
            List<Expression> predicates, Relation partitioned, List<Expression> partition) {
        List<Expression> columns = Expressions.identity(partitioned.types());
        return takeSafe(
                predicates,
                column -> partition.contains(columns.get(column)) && Facts.equalMeansSame(columns.get(column)));
    }

    private static Relation intoSetOperation(SetOperation operation, List<Expression> predicates) {
        boolean keepsEveryRow = operation.operator() == SetOperator.UNION && operation.all();
        List<Expression> both = keepsEveryRow
                ? takeAll(predicates)
                : takeOnWholeGroups(predicates, Expressions.identity(operation.types()));
        return new SetOperation(
                operation.operator(), operation.all(), push(operation.left(), both), push(operation.right(), both));
    }

    private static Relation intoSort(Sort sort, List<Expression> predicates) {
        boolean keepsEveryRow = sort.offset() == 0 && sort.limit().isEmpty();
        Relation input = push(sort.input(), keepsEveryRow ? takeAll(predicates) : List.of());
        return new Sort(input, sort.order(), sort.offset(), sort.limit());
    }

    private static Relation intoJoin(Join join, List<Expression> predicates) {
        int leftWidth = join.left().types().size();
        if (join.isOnDemand() && !join.condition().equals(Expression.TRUE)) {
            // The condition stays whole, as it keeps the aggregate from being computed.
            Relation left = push(join.left(), takeSafe(predicates, column -> column < leftWidth));
            return new Join(join.kind(), left, apply(join.right()), join.condition());
        }
        JoinKind kind = join.isOnDemand() ? JoinKind.INNER : narrowedKind(join.kind(), predicates, leftWidth);
        if (kind == JoinKind.INNER) {
            var inner = new Join(kind, join.left(), join.right(), join.condition());
            return new InnerJoinGroup(inner, takeAll(predicates)).rebuild();
        }
        List<Expression> condition = Predicates.split(join.condition());
        if (kind == JoinKind.FULL) {
            return new Join(kind, apply(join.left()), apply(join.right()), Expressions.and(condition));
        }
        List<Expression> toLeft = takeSafe(predicates, column -> column < leftWidth);
        List<Expression> concluded = ConstantCarrier.conclusions(Lists.concatenate(toLeft, condition));
        // A right row that can match nothing plays no part in the result, but such a left row does, unless in a SEMI.
        List<Expression> toRight = Lists.concatenate(
                takeSafe(condition, column -> column >= leftWidth), takeSafe(concluded, column -> column >= leftWidth));
        if (kind == JoinKind.SEMI) {
            toLeft.addAll(takeSafe(condition, column -> column < leftWidth));
            toLeft.addAll(concluded);
        }
        return new Join(
                kind,
                push(join.left(), toLeft),
                push(join.right(), shifted(toRight, -leftWidth)),
                Expressions.and(condition));
    }

    /** An outer join need not pad a side with NULLs if the predicates above it discard all such rows. */
    private static JoinKind narrowedKind(JoinKind kind, List<Expression> predicates, int leftWidth) {
        boolean needsLeft = predicates.stream().anyMatch(p -> Predicates.rejectsNulls(p, column -> column < leftWidth));
        boolean needsRight =
                predicates.stream().anyMatch(p -> Predicates.rejectsNulls(p, column -> column >= leftWidth));
        JoinKind narrowed = kind == JoinKind.FULL && needsLeft ? JoinKind.LEFT : kind;
        return narrowed == JoinKind.LEFT && needsRight ? JoinKind.INNER : narrowed;
    }

    private static List<Expression> takeAll(List<Expression> predicates) {
        return Predicates.take(predicates, _ -> true);
    }

    private static List<Expression> takeSafe(List<Expression> predicates, IntPredicate columns) {
        return Predicates.take(
                predicates, predicate -> Predicates.usesOnly(predicate, columns) && !Facts.canFail(predicate));
    }

    /** Those that read only the first columns, which are these keys, and that treat all rows with equal keys alike. */
    private static List<Expression> takeOnWholeGroups(List<Expression> predicates, List<Expression> keys) {
        return Predicates.take(
                predicates,
                predicate -> Predicates.usesOnly(predicate, column -> column < keys.size())
                        && !Facts.canFail(predicate)
                        && EqualValues.areTreatedAlike(predicate, keys));
    }

    private static List<Expression> substituted(List<Expression> predicates, List<Expression> columns) {
        return predicates.stream()
                .flatMap(predicate -> Predicates.split(Expressions.substitute(predicate, columns)).stream())
                .toList();
    }
}
