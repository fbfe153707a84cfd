package dev.shunt.differential.model;

import dev.shunt.differential.model.Select.Item;
import java.util.List;
import java.util.Optional;

/** Adds to a view something that fails on some rows, in a place where SQL leaves no doubt which rows reach it. */
final class Failures {
    private Failures() {}

    static Optional<Query> addTo(Select select, Dice dice, Schema schema) {
        return failing(select, dice, schema).map(failing -> {
            Source source = Source.derived(failing, dice.name("r"));
            var last = new Item(
                    "COUNT(%s.%s)"
                            .formatted(source.alias(), failing.items().getLast().name()),
                    Domain.INTEGER.newColumn(dice));
            Select passed = Select.passing(select.columns(schema), source);
            return switch (dice.between(0, 9)) {
                case 0 -> Select.passing(failing.columns(schema), source);
                case 1 -> new Query.Combined(failing, "UNION ALL", failing);
                case 2 ->
                    select.columns(schema).stream().anyMatch(column -> Domain.of(column) == Domain.MIXED)
                            ? failing
                            : passed.withItems(Lists.plus(passed.items(), last))
                                    .withGrouping(
                                            passed.items().stream()
                                                    .map(Item::sql)
                                                    .toList(),
                                            List.of());
                default -> failing;
            };
        });
    }

    private static Optional<Select> failing(Select select, Dice dice, Schema schema) {
        if (select.from().stream().anyMatch(source -> source.subquery().isPresent())
                || select.sql().contains(" OVER ")) {
            return Optional.empty();
        }
        return Scope.of(dice, select.references(schema)).column(Domain.INTEGER).map(column -> {
            String value = dice.oneOf("(12 / (%s - 4))", "CAST(%s * 9000::BIGINT AS SMALLINT)", "(7 %% (%s + 1))")
                    .formatted(column);
            if (select.grouping().isPresent()) {
                value = dice.percent(50) ? "MAX(" + value + ")" : "(6 / (COUNT(*) - 3))";
            } else if (select.from().size() == 1 && dice.percent(25)) {
                return select.withWhere(List.of("(" + value + " <> 0)"));
            } else if (dice.percent(25)) {
                Table table = dice.pick(schema.tables());
                value = "(SELECT 1 FROM %s one WHERE one.%s = %s)"
                        .formatted(table.name(), table.columnNames().get(table.keyWidth()), column);
            }
            List<String> guard = dice.percent(30) ? List.of("(" + column + " < 4)") : List.of();
            return select.withWhere(Lists.joined(select.where(), guard))
                    .withItems(Lists.plus(select.items(), new Item(value, Domain.INTEGER.newColumn(dice))));
        });
    }

    /** A conjunct beside or above what fails would leave the outcome to the order in which they are tried. */
    static boolean mayBeRefiltered(Select select) {
        return select.from().getFirst().subquery().isEmpty()
                && select.where().stream()
                        .noneMatch(predicate -> predicate.matches("\\((\\(12 /|CAST|\\(7 %).* <> 0\\)"));
    }
}
