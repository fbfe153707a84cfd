package dev.shunt.differential.model;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One SELECT. Predicates are lists of conjuncts. */
record Select(Form form, List<Item> items, List<Source> from, List<String> where, Optional<Grouping> grouping)
        implements Query {
    /** Stands, in the ORDER BY of a ROW_NUMBER, for all the other items, so that tied rows cannot be told apart. */
    static final String TIE_BREAKERS = "<ties>";

    record Item(String sql, String name) {}

    /** With no keys, the aggregates are global. */
    record Grouping(List<String> keys, List<String> having) {}

    sealed interface Form {
        record Plain() implements Form {}

        record Distinct() implements Form {}

        /** All columns of the first source come before the items. */
        record Star() implements Form {}

        /** DISTINCT ON the first item. */
        record FirstOfEach() implements Form {}

        /** GROUP BY ROLLUP, if there are keys and none is a constant. */
        record RolledUp() implements Form {}

        record Top(String direction, int limit, int offset) implements Form {}
    }

    static Select of(List<Item> items, Source source) {
        return new Select(new Form.Plain(), items, List.of(source), List.of(), Optional.empty());
    }

    /** Passes on the given columns of a source. */
    static Select passing(List<String> columns, Source source) {
        return of(
                columns.stream()
                        .map(column -> new Item(source.alias() + "." + column, column))
                        .toList(),
                source);
    }

    Select withForm(Form newForm) {
        return new Select(newForm, items, from, where, grouping);
    }

    Select withItems(List<Item> newItems) {
        return new Select(form, newItems, from, where, grouping);
    }

    Select withFrom(List<Source> newFrom) {
        return new Select(form, items, newFrom, where, grouping);
    }

    Select withWhere(List<String> newWhere) {
        return new Select(form, items, from, newWhere, grouping);
    }

    Select withGrouping(List<String> keys, List<String> having) {
        return new Select(form, items, from, where, Optional.of(new Grouping(keys, having)));
    }

    /** The columns of the FROM clause, qualified. */
    List<String> references(Schema schema) {
        return from.stream()
                .flatMap(source -> source.references(schema).stream())
                .toList();
    }

    @Override
    public List<String> columns(Schema schema) {
        List<String> starred = form instanceof Form.Star ? from.getFirst().columns(schema) : List.of();
        return Stream.concat(starred.stream(), items.stream().map(Item::name)).toList();
    }

    @Override
    public Select mapText(UnaryOperator<String> change) {
        return new Select(
                form,
                items.stream()
                        .map(item -> new Item(change.apply(item.sql()), change.apply(item.name())))
                        .toList(),
                from.stream().map(source -> source.mapText(change)).toList(),
                where.stream().map(change).toList(),
                grouping.map(old -> new Grouping(
                        old.keys().stream().map(change).toList(),
                        old.having().stream().map(change).toList())));
    }

    @Override
    public String sql() {
        var shown = new ArrayList<String>();
        if (form instanceof Form.Star) {
            shown.add(from.size() == 1 ? "*" : from.getFirst().alias() + ".*");
        }
        items.forEach(item -> shown.add(item.sql().replace(TIE_BREAKERS, tieBreakers()) + " AS " + item.name()));
        List<String> commonTables = from.stream()
                .flatMap(source -> source.commonTableSql().stream())
                .toList();
        return (commonTables.isEmpty() ? "" : "WITH " + String.join(", ", commonTables) + " ")
                + clause(keyword(), ", ", shown)
                + IntStream.range(0, from.size())
                        .mapToObj(i -> from.get(i).sql(i == 0))
                        .collect(joining("", " FROM ", ""))
                + clause(" WHERE ", " AND ", where)
                + grouping.map(it -> groupBy(it.keys()) + clause(" HAVING ", " AND ", it.having()))
                        .orElse("")
                + ordering();
    }

    private String groupBy(List<String> keys) {
        boolean rolledUp = form instanceof Form.RolledUp
                && !keys.isEmpty()
                && keys.stream().allMatch(key -> key.contains("r_"));
        return rolledUp ? clause(" GROUP BY ROLLUP (", ", ", keys) + ")" : clause(" GROUP BY ", ", ", keys);
    }

    private String keyword() {
        return switch (form) {
            case Form.Distinct _ -> "SELECT DISTINCT ";
            case Form.FirstOfEach _ -> "SELECT DISTINCT ON (1) ";
            case Form.Plain _, Form.Star _, Form.Top _, Form.RolledUp _ -> "SELECT ";
        };
    }

    /** Where only some rows are kept, they are ordered by every item, so that a tie makes no difference. */
    private String ordering() {
        String all =
                IntStream.rangeClosed(1, items.size()).mapToObj(String::valueOf).collect(joining(", ")) + spellings();
        return switch (form) {
            case Form.FirstOfEach _ -> " ORDER BY " + all;
            case Form.Top(String direction, int limit, int offset) ->
                " ORDER BY %s%s, %s LIMIT %d OFFSET %d"
                        .formatted(items.getLast().name(), direction, all, limit, offset);
            case Form.Plain _, Form.Star _, Form.Distinct _, Form.RolledUp _ -> "";
        };
    }

    private String tieBreakers() {
        return items.stream()
                        .filter(item -> !item.sql().contains(" OVER "))
                        .map(item -> ", " + item.sql())
                        .collect(joining())
                + spellings();
    }

    /** Sort keys that tell 1.5 from 1.50. */
    private String spellings() {
        return items.stream()
                .filter(item -> Domain.of(item.name()) == Domain.MIXED)
                .map(item -> ", CAST(" + item.sql() + " AS TEXT)")
                .collect(joining());
    }

    private static String clause(String keyword, String separator, List<String> parts) {
        return parts.isEmpty() ? "" : keyword + String.join(separator, parts);
    }
}
