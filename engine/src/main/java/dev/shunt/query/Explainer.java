package dev.shunt.query;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Relation;
import dev.shunt.database.ShardWork;
import dev.shunt.dataflow.Catalog;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Describes how a query will be run, as a tree with an operator on each line. It decides as {@link OperatorBuilder} does. */
record Explainer(IndexChoice indexes) {
    static List<String> explain(Relation query, IndexChoice indexes) {
        return new Explainer(indexes).lines(query);
    }

    private List<String> lines(Relation relation) {
        List<String> inputs = SplitQuery.of(relation, indexes)
                .map(split -> node(
                        describe(split),
                        List.of(scan(
                                split.fragment(),
                                relation.inputs().getFirst(),
                                split.work().order() != ShardWork.Order.ANY))))
                .orElse(List.of());
        if (!inputs.isEmpty()) {
            return node(describe(relation), List.of(inputs));
        }
        return indexes.fragmentOf(relation, List.of())
                .map(fragment -> scan(fragment, relation, false))
                .orElseGet(() -> relation instanceof Relation.Project project
                        ? lines(project.input())
                        : node(
                                describe(relation),
                                relation.inputs().stream().map(this::lines).toList()));
    }

    private List<String> scan(Fragment fragment, Relation relation, boolean stopsEarly) {
        String source = readable(fragment.name())
                .index()
                .map(index -> "Index scan using %s on %s".formatted(fragment.name(), index.relation()))
                .orElse("Scan on " + fragment.name());
        var lines = new ArrayList<>(List.of(
                "%s (%s)".formatted(source, String.join("; ", fragment.read().describe(stopsEarly)))));
        for (Relation step = relation;
                !(step instanceof Relation.Scan);
                step = step.inputs().getFirst()) {
            if (step instanceof Relation.Filter) {
                lines.add("  " + describe(step));
            }
        }
        return lines;
    }

    private Catalog.Readable readable(String name) {
        return indexes.snapshot().catalog().relations().get(name);
    }

    private static String describe(SplitQuery split) {
        if (!(split.work().steps() instanceof Relation.Sort first)) {
            return "On each shard: partial aggregate";
        }
        String order = switch (split.work().order()) {
            case ANY -> "after sorting";
            case ASCENDING -> "as they are stored";
            case DESCENDING -> "by descending key";
        };
        return "On each shard: the first %d rows, %s"
                .formatted(split.guess().map(FairShare::share).orElseGet(first.limit()::orElseThrow), order);
    }

    private String describe(Relation relation) {
        List<String> names = relation.inputs().stream()
                .flatMap(input -> namesOf(input).stream())
                .toList();
        return switch (relation) {
            case Relation.Values values ->
                "Values (rows: %d)".formatted(values.rows().size());
            case Relation.Filter filter -> "Filter: " + Expressions.describe(filter.condition(), names);
            case Relation.Join join ->
                "Hash join (%s): %s".formatted(lower(join.kind()), Expressions.describe(join.condition(), names));
            case Relation.Aggregate aggregate ->
                "Aggregate"
                        + (aggregate.keys().isEmpty()
                                ? ""
                                : " by " + String.join(", ", describe(aggregate.keys(), names)));
            case Relation.SetOperation set -> "Set operation: " + lower(set.operator()) + (set.all() ? " all" : "");
            case Relation.Sort sort -> describe(sort, names);
            case Relation _ -> relation.getClass().getSimpleName();
        };
    }

    private static String describe(Relation.Sort sort, List<String> names) {
        String keys = sort.order().stream()
                .map(key -> Expressions.describe(key.value(), names) + (key.descending() ? " DESC" : ""))
                .collect(Collectors.joining(", "));
        return (keys.isEmpty() ? "Take" : "Sort by " + keys)
                + (sort.limit().isPresent() ? " LIMIT " + sort.limit().getAsLong() : "")
                + (sort.offset() > 0 ? " OFFSET " + sort.offset() : "");
    }

    private List<String> namesOf(Relation relation) {
        List<String> inputs = relation.inputs().stream()
                .flatMap(input -> namesOf(input).stream())
                .toList();
        List<String> known = switch (relation) {
            case Relation.Scan scan ->
                readable(scan.name()).fields().stream().map(Field::name).toList();
            case Relation.Project project -> describe(project.columns(), inputs);
            case Relation.Aggregate aggregate ->
                Lists.concatenate(
                        describe(aggregate.keys(), inputs),
                        aggregate.calls().stream()
                                .map(call ->
                                        lower(call.kind()) + "(" + Expressions.describe(call.argument(), inputs) + ")")
                                .toList());
            case Relation _ -> inputs;
        };
        return IntStream.range(0, relation.types().size())
                .mapToObj(column -> column < known.size() ? known.get(column) : "column" + (column + 1))
                .toList();
    }

    private static List<String> describe(List<Expression> expressions, List<String> names) {
        return expressions.stream()
                .map(expression -> Expressions.describe(expression, names))
                .toList();
    }

    private static List<String> node(String label, List<List<String>> children) {
        var lines = new ArrayList<>(List.of(label));
        for (List<String> child : children) {
            lines.add("  -> " + child.getFirst());
            child.stream().skip(1).forEach(line -> lines.add("     " + line));
        }
        return lines;
    }

    private static String lower(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
