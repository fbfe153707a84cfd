package dev.shunt.differential.model;

import dev.shunt.differential.model.Select.Form;
import dev.shunt.differential.model.Select.Grouping;
import dev.shunt.differential.model.Select.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Edits that look harmless, and are so on some data, but not with NULLs, duplicates or empty inputs. */
public enum TrapEdit implements Edit {
    COUNT_A_COLUMN,
    TOGGLE_DISTINCT_AGGREGATE,
    TOGGLE_DISTINCT,
    TOGGLE_ALL,
    CHANGE_JOIN_KIND,
    ON_TO_WHERE,
    WHERE_TO_ON,
    WHERE_TO_FILTER,
    EXCLUDED_MIDDLE,
    NULL_SAFE_EQUALITY,
    DEFAULT_FOR_NULL,
    ROLL_UP_FINER_VIEW,
    GROUP_BY_CONSTANT,
    EXCHANGE_COLUMN_MEANINGS,
    /** A day decides its month, but a week does not. */
    CHANGE_PERIOD,
    CHANGE_RANKING;

    @Override
    public Optional<Schema> applyAt(Site site) {
        Dice dice = site.dice();
        Optional<Select> joining = site.select()
                .filter(it -> it.from().size() > 1 && it.from().getLast().takesCondition());
        return switch (this) {
            case COUNT_A_COLUMN ->
                site.grouped()
                        // In a subquery, the count of an outer column would be the outer query's aggregate.
                        .filter(it -> !it.sql().contains("(SELECT"))
                        .flatMap(it -> site.rewriting(
                                "COUNT\\([*1]\\)", "COUNT(" + dice.pick(it.references(site.schema())) + ")"));
            case TOGGLE_DISTINCT_AGGREGATE ->
                dice.percent(50)
                        ? site.rewriting("\\(DISTINCT ", "(")
                        : site.rewriting("(COUNT|SUM|AVG)\\((r_\\d+\\.[id]_\\d+)\\)", "$1(DISTINCT $2)");
            case TOGGLE_DISTINCT -> toggleDistinct(site).map(site::with);
            case TOGGLE_ALL -> site.combined().filter(_ -> site.mayMerge()).map(it -> site.with(toggleAll(it)));
            case CHANGE_JOIN_KIND ->
                joining.map(it -> site.with(withLastJoin(
                        it,
                        dice.oneOf("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"),
                        it.from().getLast().on())));
            case ON_TO_WHERE -> joining.flatMap(it -> onToWhere(it, dice)).map(site::with);
            case WHERE_TO_ON -> joining.flatMap(it -> whereToOn(it, dice)).map(site::with);
            case WHERE_TO_FILTER ->
                site.grouped().flatMap(it -> whereToFilter(it, dice)).map(site::with);
            case EXCLUDED_MIDDLE -> site.select().map(it -> site.with(excludeMiddle(it, site)));
            case NULL_SAFE_EQUALITY ->
                dice.percent(50)
                        ? site.rewriting("^\\((r_[\\w.]+) = (r_[\\w.]+)\\)$", "($1 IS NOT DISTINCT FROM $2)")
                        : site.rewriting("\\((r_[\\w.]+) <> ", "($1 IS DISTINCT FROM ");
            case DEFAULT_FOR_NULL -> site.withItem(site.plain(), item -> withDefault(item, dice));
            case ROLL_UP_FINER_VIEW ->
                site.plain().filter(it -> it.grouping().isPresent()).map(it -> rollUp(it, site));
            case GROUP_BY_CONSTANT ->
                site.grouped().map(it -> {
                    Grouping old = it.grouping().orElseThrow();
                    return site.with(it.withGrouping(Lists.plus(old.keys(), "LENGTH('')"), old.having()));
                });
            case EXCHANGE_COLUMN_MEANINGS -> site.plain().flatMap(it -> exchangeMeanings(it, site));
            case CHANGE_PERIOD -> site.rewriting("(?<=date_trunc\\(')\\w+", dice.pick(Scope.PERIODS));
            case CHANGE_RANKING ->
                dice.percent(50)
                        ? site.rewriting("(ROW_NUMBER|DENSE_RANK)\\(", "RANK(")
                        : site.rewriting(" <= 2\\)", " <= 3)");
        };
    }

    private static Optional<Select> toggleDistinct(Site site) {
        return site.plain()
                .filter(_ -> site.mayMerge())
                .map(it -> it.withForm(new Form.Distinct()))
                .or(() -> site.select()
                        .filter(it -> it.form() instanceof Form.Distinct)
                        .map(it -> it.withForm(new Form.Plain())));
    }

    private static Select excludeMiddle(Select select, Site site) {
        String predicate = site.generator().rows(select).predicate();
        return select.withWhere(Lists.plus(select.where(), "(%1$s OR NOT %1$s)".formatted(predicate)));
    }

    private static Item withDefault(Item item, Dice dice) {
        String literal = Domain.of(item.name()).literal(dice);
        return new Item("COALESCE(%s, %s)".formatted(item.sql(), literal), item.name());
    }

    private static Query toggleAll(Query.Combined old) {
        String operator =
                old.operator().endsWith(" ALL") ? old.operator().replace(" ALL", "") : old.operator() + " ALL";
        return new Query.Combined(old.left(), operator, old.right());
    }

    private static Select withLastJoin(Select select, String how, List<String> on) {
        List<Source> from = select.from();
        return select.withFrom(
                Lists.replaced(from, from.size() - 1, from.getLast().joined(how, on)));
    }

    private static Optional<Select> onToWhere(Select select, Dice dice) {
        Source last = select.from().getLast();
        return dice.any(last.on().stream())
                .map(moved -> withLastJoin(select, last.join(), Lists.minus(last.on(), moved))
                        .withWhere(Lists.plus(select.where(), moved)));
    }

    private static Optional<Select> whereToOn(Select select, Dice dice) {
        Source last = select.from().getLast();
        return dice.any(select.where().stream().filter(predicate -> !predicate.contains("SELECT")))
                .map(moved -> withLastJoin(select, last.join(), Lists.plus(last.on(), moved))
                        .withWhere(Lists.minus(select.where(), moved)));
    }

    /** The aggregates keep their values, but groups that the WHERE emptied come back. */
    private static Optional<Select> whereToFilter(Select select, Dice dice) {
        return dice.any(select.where().stream().filter(predicate -> !predicate.contains("SELECT")))
                .map(moved -> select.withWhere(Lists.minus(select.where(), moved))
                        .withItems(select.items().stream()
                                .map(item -> item.sql().matches("(COUNT|SUM|AVG|MIN|MAX)\\([^()]*\\)")
                                        ? new Item(item.sql() + " FILTER (WHERE " + moved + ")", item.name())
                                        : item)
                                .toList()));
    }

    /** Right for sums and extremes, and wrong for averages, distinct counts and the count of nothing. */
    private static Schema rollUp(Select select, Site site) {
        Dice dice = site.dice();
        Grouping old = select.grouping().orElseThrow();
        var keys = new ArrayList<Item>();
        old.keys().stream()
                .distinct()
                .forEach(key -> keys.add(new Item(key, Scope.domainOfKey(key).newColumn(dice))));
        Select finer = select.withItems(Lists.joined(keys, select.items()))
                .withGrouping(Lists.plus(old.keys(), dice.pick(select.references(site.schema()))), old.having());
        return site.withViewAbove(finer, view -> {
            String prefix = view.alias() + ".";
            List<Item> items = select.items().stream()
                    .map(item -> new Item(
                            keys.stream()
                                    .filter(key -> key.sql().equals(item.sql()))
                                    .map(key -> prefix + key.name())
                                    .findFirst()
                                    .orElse(combining(item).formatted(prefix + item.name())),
                            item.name()))
                    .toList();
            return Select.of(items, view)
                    .withGrouping(keys.stream().map(key -> prefix + key.name()).toList(), List.of());
        });
    }

    private static String combining(Item item) {
        Domain domain = Domain.of(item.name());
        if (item.sql().startsWith("COUNT(") && domain == Domain.INTEGER) {
            return "CAST(SUM(%s) AS BIGINT)";
        }
        List<String> determined = switch (domain) {
            case BOOLEAN -> List.of("BOOL_OR", "BOOL_AND");
            case MIXED -> List.of("SUM", "AVG");
            default -> List.of("MAX", "MIN", "SUM");
        };
        // A cast after the call would give a sum of sums another domain.
        return determined.stream()
                        .filter(function -> item.sql().startsWith(function + "(")
                                && !item.sql().contains("::"))
                        .findFirst()
                        .orElse(determined.getFirst())
                + "(%s)";
    }

    /** Two columns exchange their names in the view alone, so that its readers now get the other one. */
    private static Optional<Schema> exchangeMeanings(Select select, Site site) {
        String first = site.dice().pick(select.items()).name();
        return site.dice()
                .any(select.items().stream()
                        .map(Item::name)
                        .filter(other -> !other.equals(first) && Domain.of(other) == Domain.of(first)))
                .map(second -> Schema.renamer(Map.of(first, second, second, first)))
                .map(exchange -> site.with(select.withItems(select.items().stream()
                        .map(item -> new Item(item.sql(), exchange.apply(item.name())))
                        .toList())));
    }
}
