package dev.shunt.differential.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Draws joins on the whole key of a table or of a view's groups. A key that comes from the first source makes a star, and one
 * from a later source a snowflake. Values are few and often NULL, so keys are hot, missing, and there only later.
 */
record KeyJoins(Dice dice, Schema schema) {
    private record Dimension(String name, List<String> key) {}

    /** Empty if no columns fit the key. */
    Optional<Select> addTo(Select select) {
        Dimension dimension = dice.pick(dimensions());
        String how = dice.oneOf(
                Source.INNER,
                Source.INNER,
                "LEFT JOIN",
                "LEFT JOIN",
                "LEFT JOIN",
                "LEFT JOIN",
                "LEFT JOIN",
                "FULL JOIN");
        return join(select.from(), Source.named(dimension.name, dice.name("r")).joined(how, List.of()), dimension)
                .map(source -> select.withFrom(Lists.plus(select.from(), source)));
    }

    /** Has one source that is a dimension looked up by other columns. */
    Optional<Select> exchangeIn(Select select) {
        int position = dice.between(1, select.from().size() - 1);
        Source old = select.from().get(position);
        return dice.any(dimensions().stream().filter(each -> each.name.equals(old.name()) && old.takesCondition()))
                .flatMap(dimension -> join(select.from().subList(0, position), old, dimension))
                .map(source -> select.withFrom(Lists.replaced(select.from(), position, source)));
    }

    private Optional<Source> join(List<Source> earlier, Source source, Dimension dimension) {
        Source host = dice.percent(50) ? earlier.getFirst() : dice.pick(earlier);
        var tests = new ArrayList<String>();
        for (String column : dimension.key) {
            Domain domain = Domain.of(column);
            Optional<String> given = Scope.of(dice, (dice.percent(90) ? host : dice.pick(earlier)).references(schema))
                    .column(domain);
            if (given.isEmpty()) {
                return Optional.empty();
            }
            String value =
                    dice.percent(15) ? "COALESCE(%s, %s)".formatted(given.get(), domain.literal(dice)) : given.get();
            tests.add("(%s = %s.%s)".formatted(value, source.alias(), column));
        }
        if (dice.percent(25)) {
            List<String> seen = source.references(schema);
            tests.add(Scope.of(
                            dice,
                            dice.percent(70)
                                    ? seen
                                    : Lists.joined(seen, dice.pick(earlier).references(schema)))
                    .predicate());
        }
        return Optional.of(source.joined(source.join(), tests));
    }

    private List<Dimension> dimensions() {
        var all = new ArrayList<Dimension>();
        schema.tables().forEach(table -> all.add(new Dimension(table.name(), table.key())));
        for (View view : schema.views()) {
            if (view.query() instanceof Select select && !view.mayFail() && view.size() <= 2 * Schema.TABLE_SIZE) {
                List<String> key = keyOf(select);
                List<String> shown = key.stream()
                        .flatMap(part -> select.items().stream()
                                .filter(item -> item.sql().equals(part))
                                .limit(1))
                        .map(Select.Item::name)
                        .toList();
                if (!key.isEmpty() && shown.size() == key.size()) {
                    all.add(new Dimension(view.name(), shown));
                }
            }
        }
        return all;
    }

    /** That of its groups, or of its first table, which is likely to be its own. */
    private List<String> keyOf(Select select) {
        Source first = select.from().getFirst();
        return select.grouping()
                .map(Select.Grouping::keys)
                .orElseGet(() -> schema.tables().stream()
                        .filter(table -> table.name().equals(first.name()))
                        .flatMap(table -> table.key().stream())
                        .map(column -> first.alias() + "." + column)
                        .toList());
    }

    /** Items that show the rows' key, so that other views can look them up. */
    List<Select.Item> keyItems(Select select) {
        return select.grouping().isPresent()
                ? List.of()
                : keyOf(select).stream()
                        .map(column -> new Select.Item(
                                column,
                                Domain.of(column.substring(column.indexOf('.') + 1))
                                        .newColumn(dice)))
                        .toList();
    }
}
