package dev.shunt.impact;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SetOperator;
import dev.shunt.algebra.SortKey;
import dev.shunt.change.Lineage.Origin;
import dev.shunt.expression.Expression;
import dev.shunt.value.Lists;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The input columns that each of a relation's columns is computed from, and those that decide which rows it has. */
record Trace(List<Set<Origin>> columns, Set<Origin> rows) {
    /** {@code fields} holds those of every table and view that the relation scans. */
    static Trace of(Relation relation, Map<String, List<Field>> fields) {
        return switch (relation) {
            case Relation.Scan scan ->
                new Trace(
                        fields.get(scan.name()).stream()
                                .map(field -> Set.of(new Origin(scan.name(), field.name())))
                                .toList(),
                        Set.of());
            case Relation.Values values ->
                new Trace(values.types().stream().map(_ -> Set.<Origin>of()).toList(), Set.of());
            case Relation.Filter filter -> of(filter.input(), fields).selectedBy(List.of(filter.condition()));
            case Relation.Project project -> of(project.input(), fields).project(project.columns());
            case Relation.Join join -> join(join, of(join.left(), fields), of(join.right(), fields));
            case Relation.Aggregate aggregate -> of(aggregate.input(), fields).aggregate(aggregate);
            case Relation.Rank rank -> of(rank.input(), fields).rank(rank);
            case Relation.Window window -> of(window.input(), fields).window(window);
            case Relation.Expand expand -> of(expand.input(), fields).expand(expand);
            case Relation.SetOperation operation ->
                combine(operation, of(operation.left(), fields), of(operation.right(), fields));
            case Relation.Sort sort ->
                of(sort.input(), fields)
                        .selectedBy(
                                sort.limit().isPresent() || sort.offset() > 0
                                        ? SortKey.values(sort.order())
                                        : List.of());
        };
    }

    private static Trace join(Relation.Join join, Trace left, Trace right) {
        Trace both = new Trace(Lists.concatenate(left.columns, right.columns), union(List.of(left.rows, right.rows)))
                .selectedBy(List.of(join.condition()));
        return join.kind().keepsRightColumns() ? both : new Trace(left.columns, both.rows);
    }

    /** All but UNION ALL compare whole rows. */
    private static Trace combine(Relation.SetOperation operation, Trace left, Trace right) {
        List<Set<Origin>> columns = IntStream.range(0, left.columns.size())
                .mapToObj(column -> union(List.of(left.columns.get(column), right.columns.get(column))))
                .toList();
        boolean compares = operation.operator() != SetOperator.UNION || !operation.all();
        return new Trace(columns, union(List.of(left.rows, right.rows, compares ? union(columns) : Set.of())));
    }

    private Trace selectedBy(List<Expression> expressions) {
        return new Trace(columns, union(List.of(rows, origins(expressions))));
    }

    private Trace project(List<Expression> expressions) {
        return new Trace(
                expressions.stream().map(each -> origins(List.of(each))).toList(), rows);
    }

    private Trace aggregate(Relation.Aggregate aggregate) {
        List<Set<Origin>> calls = aggregate.calls().stream()
                .map(call -> origins(List.of(call.argument(), call.filter())))
                .toList();
        return new Trace(
                Lists.concatenate(project(aggregate.keys()).columns, calls), selectedBy(aggregate.keys()).rows);
    }

    private Trace rank(Relation.Rank rank) {
        return new Trace(
                Lists.concatenate(
                        columns, List.of(origins(Lists.concatenate(rank.partition(), SortKey.values(rank.order()))))),
                rows);
    }

    private Trace window(Relation.Window window) {
        List<Expression> arranging = Lists.concatenate(window.partition(), SortKey.values(window.order()));
        return new Trace(
                Lists.concatenate(
                        columns,
                        window.calls().stream()
                                .map(call -> origins(Lists.concatenate(arranging, List.of(call.argument()))))
                                .toList()),
                rows);
    }

    private Trace expand(Relation.Expand expand) {
        List<Expression> count = List.of(expand.count());
        return new Trace(Lists.concatenate(columns, List.of(origins(count))), selectedBy(count).rows);
    }

    private Set<Origin> origins(List<Expression> expressions) {
        return union(expressions.stream()
                .map(expression -> switch (expression) {
                    case Expression.Column column -> columns.get(column.index());
                    case Expression.Call call -> origins(call.arguments());
                    case Expression.Constant _, Expression.Parameter _ -> Set.<Origin>of();
                })
                .toList());
    }

    private static Set<Origin> union(Collection<Set<Origin>> sets) {
        var all = new TreeSet<Origin>();
        sets.forEach(all::addAll);
        return all;
    }
}
