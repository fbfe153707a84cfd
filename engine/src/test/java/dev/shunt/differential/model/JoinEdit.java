package dev.shunt.differential.model;

import dev.shunt.differential.model.Select.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Edits of joins. Those by a whole key only drop rows; the others look the same, but can repeat them. */
public enum JoinEdit implements Edit {
    REQUIRE_MATCH,
    JOIN_BY_KEY,
    JOIN_BY_ANY_COLUMN,
    JOIN_FOR_AGGREGATE,
    JOIN_VALUES,
    EDIT_VALUES,
    DROP_JOIN,
    DROP_SUBQUERY,
    NARROW_JOINED_SIDE,
    FULL_JOIN_BY_KEY,
    ADD_LOOKUP,
    EXCHANGE_LOOKUP,
    ADD_READER,
    ADD_JOINING_READER;

    /** Beyond this, a join that repeats rows would make a view too large to compare quickly. */
    private static final int MOST_SOURCES = 3;

    @Override
    public Optional<Schema> applyAt(Site site) {
        Dice dice = site.dice();
        Optional<Select> small = site.select().filter(it -> it.from().size() < MOST_SOURCES);
        var lookups = new KeyJoins(dice, site.schema().before(site.position()));
        return switch (this) {
            case REQUIRE_MATCH ->
                site.select().flatMap(it -> requireMatch(it, site)).map(site::with);
            case JOIN_BY_KEY ->
                small.flatMap(it -> join(it, site, dice.oneOf(Source.INNER, Source.INNER, "LEFT JOIN"), true))
                        .map(site::with);
            case JOIN_BY_ANY_COLUMN ->
                small.filter(_ -> site.view().size() <= QueryGenerator.MAX_SIZE / 2)
                        .flatMap(it -> join(it, site, dice.oneOf(Source.INNER, "LEFT JOIN"), false))
                        .map(it -> site.schema()
                                .replacing(
                                        site.position(),
                                        new View(
                                                site.view().name(),
                                                it,
                                                false,
                                                2 * site.view().size())));
            case JOIN_FOR_AGGREGATE ->
                small.filter(it -> it.grouping().isPresent())
                        .flatMap(it -> join(it, site, dice.oneOf(Source.INNER, "LEFT JOIN"), true))
                        .map(it -> site.with(aggregateLastSource(it, site)));
            case JOIN_VALUES -> small.flatMap(it -> joinValues(it, site)).map(site::with);
            case EDIT_VALUES ->
                site.rewriting(
                        "VALUES \\(\\d\\),",
                        dice.oneOf("VALUES (%1$d),", "VALUES (%1$d), (%2$d),")
                                .formatted(dice.between(0, 4), dice.between(0, 4)));
            case DROP_JOIN ->
                site.select()
                        .filter(it -> it.from().size() > 1)
                        .map(it -> site.with(
                                it.withFrom(it.from().subList(0, it.from().size() - 1))));
            case DROP_SUBQUERY ->
                site.select()
                        .flatMap(it -> dice.any(it.where().stream().filter(test -> test.contains("SELECT")))
                                .map(test -> site.with(it.withWhere(Lists.minus(it.where(), test)))));
            case NARROW_JOINED_SIDE ->
                site.select().filter(it -> it.from().size() > 1).map(it -> site.with(narrowSide(it, site)));
            case FULL_JOIN_BY_KEY ->
                small.flatMap(it -> join(it, site, "FULL JOIN", true)).map(site::with);
            case ADD_LOOKUP -> site.select().flatMap(lookups::addTo).map(site::with);
            case EXCHANGE_LOOKUP ->
                site.select()
                        .filter(it -> it.from().size() > 1)
                        .flatMap(lookups::exchangeIn)
                        .map(site::with);
            case ADD_READER -> reader(site, false);
            case ADD_JOINING_READER -> site.grouped().flatMap(_ -> reader(site, true));
        };
    }

    /** A table, or a view whose first column is likely to be its key. */
    private static Source other(Site site) {
        Dice dice = site.dice();
        List<String> views = site.schema().before(site.position()).views().stream()
                .filter(view -> !view.mayFail() && view.size() <= Schema.TABLE_SIZE)
                .map(View::name)
                .toList();
        String name = !views.isEmpty() && dice.percent(25)
                ? dice.pick(views)
                : dice.pick(site.schema().tables()).name();
        return Source.named(name, dice.name("r"));
    }

    /** Equalities that join the source to the rows, and perhaps a further test. Empty if no columns fit. */
    private static Optional<List<String>> condition(Select select, Source other, Site site, boolean byKey) {
        Dice dice = site.dice();
        List<String> columns = other.columns(site.schema());
        List<String> key = site.schema().tables().stream()
                .filter(table -> table.name().equals(other.name()))
                .findFirst()
                .map(Table::key)
                .orElse(columns.subList(0, 1));
        var tests = new ArrayList<String>();
        for (String column : byKey ? key : List.of(dice.pick(columns))) {
            Optional<String> own =
                    Scope.of(dice, select.references(site.schema())).column(Domain.of(column));
            if (own.isEmpty()) {
                return Optional.empty();
            }
            tests.add("(%s = %s.%s)".formatted(own.get(), other.alias(), column));
        }
        if (dice.percent(40)) {
            List<String> seen = other.references(site.schema());
            tests.add(Scope.of(dice, dice.percent(70) ? seen : Lists.joined(seen, select.references(site.schema())))
                    .predicate());
        }
        return Optional.of(tests);
    }

    private static Optional<Select> requireMatch(Select select, Site site) {
        Source other = other(site);
        return condition(select, other, site, site.dice().percent(50))
                .map(tests -> "(%sEXISTS (SELECT 1 FROM %s WHERE %s))"
                        .formatted(site.dice().oneOf("", "NOT "), other.sql(true), String.join(" AND ", tests)))
                .map(test -> select.withWhere(Lists.plus(select.where(), test)));
    }

    private static Optional<Select> join(Select select, Site site, String how, boolean byKey) {
        Source other = other(site);
        return condition(select, other, site, byKey).map(tests -> {
            Select joined = select.withFrom(Lists.plus(select.from(), other.joined(how, tests)));
            String test = Scope.of(site.dice(), other.references(site.schema())).predicate();
            return site.dice().percent(25) ? joined.withWhere(Lists.plus(select.where(), test)) : joined;
        });
    }

    private static Optional<Select> joinValues(Select select, Site site) {
        Dice dice = site.dice();
        String column = Domain.INTEGER.newColumn(dice);
        String sql = "SELECT * FROM (VALUES (%d), (1), (2), (NULL)) list (%s)".formatted(dice.between(0, 4), column);
        Source list = Source.derived(new Query.Written(sql, List.of(column)), dice.name("r"));
        return condition(select, list, site, false)
                .map(tests -> select.withFrom(
                        Lists.plus(select.from(), list.joined(dice.oneOf(Source.INNER, "LEFT JOIN"), tests))));
    }

    private static Select aggregateLastSource(Select select, Site site) {
        Domain domain = site.dice().oneOf(Domain.INTEGER, Domain.MIXED);
        String call = Scope.of(site.dice(), select.from().getLast().references(site.schema()))
                .groupedBy(List.of())
                .aggregate(domain);
        return select.withItems(
                Lists.plus(select.items(), new Item(call, domain.merged().newColumn(site.dice()))));
    }

    private static Select narrowSide(Select select, Site site) {
        int position = site.dice().between(0, select.from().size() - 1);
        Source side = select.from().get(position);
        String alias = site.dice().name("r");
        Source inner = new Source(Source.CROSS, side.name(), side.subquery(), alias, List.of());
        Select all = Select.passing(side.columns(site.schema()), inner);
        Query some = all.withWhere(List.of(site.generator().wherePredicate(all)));
        return select.withFrom(Lists.replaced(select.from(), position, side.reading("", Optional.of(some))));
    }

    /** A view that groups this one, so that there is state below it to patch. It mostly adds up what is stored. */
    private static Optional<Schema> reader(Site site, boolean joins) {
        Dice dice = site.dice();
        Source read = Source.named(site.view().name(), dice.name("r"));
        Select alone = Select.of(List.of(), read);
        Optional<String> value = dice.any(site.select().stream()
                .flatMap(select -> select.items().stream())
                .filter(item ->
                        List.of(Domain.INTEGER, Domain.MONEY, Domain.MIXED).contains(Domain.of(item.name())))
                .filter(item -> !joins || item.sql().matches("(COUNT|SUM|MIN|MAX)\\(.*"))
                .map(item -> read.alias() + "." + item.name()));
        Optional<Select> rows =
                joins ? join(alone, site, dice.oneOf(Source.INNER, "LEFT JOIN"), dice.percent(70)) : Optional.of(alone);
        return value.flatMap(column -> rows.map(select -> {
            String key = Scope.of(dice, select.references(site.schema())).groupingKey();
            String call = dice.oneOf("SUM(%s)", "SUM(%s)", "SUM(%s)", "MAX(%s)", "COUNT(%s)")
                    .formatted(column);
            List<Item> items = List.of(
                    new Item(key, Scope.domainOfKey(key).newColumn(dice)),
                    new Item(call, Domain.PICKED.newColumn(dice)));
            Query query = select.withItems(items).withGrouping(List.of(key), List.of());
            return site.schema()
                    .inserting(site.position() + 1, new View(dice.name("view"), query, false, Schema.TABLE_SIZE));
        }));
    }
}
