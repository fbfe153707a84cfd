package dev.shunt.differential.model;

import dev.shunt.differential.model.Select.Form;
import dev.shunt.differential.model.Select.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws one query over a schema. */
final class QueryGenerator {
    static final int MAX_SIZE = 250;
    private static final int MAX_NESTING = 2;

    private final Dice dice;
    private final Schema schema;
    private final int nesting;
    /** About how many rows the query that was drawn last can have. */
    private int size;

    QueryGenerator(Dice dice, Schema schema) {
        this(dice, schema, 0);
    }

    private QueryGenerator(Dice dice, Schema schema, int nesting) {
        this.nesting = nesting;
        this.dice = dice;
        this.schema = schema;
    }

    View view() {
        Query query = query();
        int rows = size;
        if (query instanceof Select select && select.form() instanceof Form.Plain) {
            if (dice.percent(10) && isFlat(select)) {
                List<Item> rest = select.items().subList(0, dice.between(0, 1));
                query = select.withForm(new Form.Star()).withItems(rest);
            } else if (dice.percent(12)) {
                Optional<Query> failing = Failures.addTo(select, dice, schema);
                return new View(dice.name("view"), failing.orElse(select), failing.isPresent(), rows);
            }
        }
        return new View(dice.name("view"), query, false, rows);
    }

    int size() {
        return size;
    }

    Query query() {
        if (dice.percent(85)) {
            return select();
        }
        Select left = select();
        int leftSize = size;
        String operator = dice.oneOf("UNION ALL", "UNION ALL", "UNION", "INTERSECT", "EXCEPT");
        operator += !operator.startsWith("UNION") && dice.percent(50) ? " ALL" : "";
        if (!operator.equals("UNION ALL")) {
            left = left.withItems(merged(left.items()));
        }
        // Unrelated queries would hardly ever share a row.
        Select right =
                dice.percent(50) ? left.withWhere(List.of(rows(left).predicate())) : selectGiving(left.columns(schema));
        size += leftSize;
        return new Query.Combined(left, operator, right);
    }

    /** A query whose columns have the given names, and so their domains. */
    Select selectGiving(List<String> columns) {
        Select select = body();
        Scope scope = outputs(select);
        return select.withItems(columns.stream()
                .map(column -> new Item(scope.expression(Domain.of(column)), column))
                .toList());
    }

    Scope rows(Select select) {
        return Scope.of(dice, select.references(schema));
    }

    Scope outputs(Select select) {
        return select.grouping()
                .map(grouping -> rows(select).groupedBy(grouping.keys()))
                .orElseGet(() -> rows(select));
    }

    Item newItem(Select select) {
        Scope scope = outputs(select);
        Domain domain = scope.likelyDomain();
        String name = (select.form() instanceof Form.Distinct ? domain.merged() : domain).newColumn(dice);
        return new Item(scope.expression(domain), name);
    }

    String wherePredicate(Select select) {
        Scope rows = rows(select);
        return nesting < MAX_NESTING && dice.percent(dice.tame() ? 5 : 25)
                ? subqueries(rows).predicate()
                : rows.predicate();
    }

    private Select withJoin(Select select, int room) {
        boolean commas =
                select.from().size() > 1 ? select.from().getLast().join().equals(Source.COMMA) : dice.percent(15);
        Source source = source(room);
        Scope left = rows(select);
        Scope right = Scope.of(dice, source.references(schema));
        Scope both = Scope.of(dice, Lists.joined(select.references(schema), source.references(schema)));
        String how = dice.oneOf("JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
        var on = new ArrayList<String>();
        for (int keys = dice.oneOf(1, 1, 1, 1, 1, 1, 2, 0); keys > 0; keys--) {
            left.equalityWith(right, how.equals("FULL JOIN")).ifPresent(on::add);
        }
        // PostgreSQL cannot run a full join whose condition has no equality.
        if (dice.percent(30) && !(on.isEmpty() && how.equals("FULL JOIN"))) {
            on.add(dice.oneOf(left, right, both, both).predicate());
        }
        if (commas) {
            return select.withFrom(Lists.plus(select.from(), source.joined(Source.COMMA, List.of())))
                    .withWhere(Lists.joined(select.where(), on));
        }
        how = on.isEmpty() && dice.percent(60) ? Source.CROSS : how;
        return select.withFrom(Lists.plus(select.from(), source.joined(how, on)));
    }

    private Select select() {
        Select select = body();
        var items = new ArrayList<Item>(
                dice.joinsByKeys() && dice.percent(60) ? new KeyJoins(dice, schema).keyItems(select) : List.of());
        for (Scope.Term term : dice.shuffled(outputs(select).terms())) {
            if (select.grouping().isPresent() ? dice.percent(90) : items.size() < 2) {
                items.add(new Item(term.sql(), term.domain().newColumn(dice)));
            }
        }
        items.addAll(dice.several(1, 3, () -> newItem(select)));
        if (nesting < MAX_NESTING && select.grouping().isEmpty() && dice.percent(10)) {
            Domain domain = dice.oneOf(Domain.INTEGER, Domain.MIXED, Domain.BOOLEAN);
            SubqueryGenerator subqueries = subqueries(rows(select));
            String subquery = domain == Domain.BOOLEAN ? subqueries.predicate() : subqueries.scalar(domain);
            return select.withItems(Lists.plus(items, new Item(subquery, domain.newColumn(dice))));
        }
        return switch (dice.between(0, dice.tame() ? 50 : 19)) {
            case 0, 1 ->
                select.withForm(new Form.Distinct()).withItems(merged(items.subList(0, (items.size() + 1) / 2)));
            case 2 ->
                select.withItems(items).withForm(new Form.Top(direction(), dice.between(1, 4), dice.oneOf(0, 0, 1)));
            case 3, 4 -> ranked(select.withItems(items));
            case 5 -> select.withItems(items).withForm(new Form.FirstOfEach());
            case 6 -> select.withItems(select.grouping().isPresent() ? items : Lists.plus(items, windowed(select)));
            case 7, 8 -> select.withItems(Lists.plus(items, framed(select)));
            case 9 ->
                select.withItems(items).withForm(select.grouping().isPresent() ? new Form.RolledUp() : select.form());
            default -> select.withItems(items);
        };
    }

    /** Everything but the items. */
    private Select body() {
        Select select = Select.of(List.of(), source(MAX_SIZE));
        int rows = size;
        boolean snowflake = dice.joinsByKeys() && dice.percent(75);
        for (int lookups = snowflake ? dice.between(1, 4) : 0; lookups > 0; lookups--) {
            select = new KeyJoins(dice, schema).addTo(select).orElse(select);
        }
        for (int joins = (snowflake && dice.percent(85)) || (dice.tame() && dice.percent(50))
                        ? 0
                        : dice.oneOf(0, 0, 0, 1, 1, 2);
                joins > 0 && rows * Schema.TABLE_SIZE <= MAX_SIZE;
                joins--) {
            select = withJoin(select, MAX_SIZE / rows);
            boolean keyed = !select.from().getLast().on().isEmpty();
            rows = Math.max(rows, rows * size / (keyed ? 4 : 1));
        }
        for (int predicates = dice.tame() && dice.percent(50) ? 0 : dice.oneOf(0, 0, 0, 1, 1, 2);
                predicates > 0;
                predicates--) {
            select = select.withWhere(Lists.plus(select.where(), wherePredicate(select)));
        }
        size = rows;
        if (dice.percent(dice.tame() ? 35 : 60)) {
            return select;
        }
        Scope scope = rows(select);
        List<String> keys = dice.percent(15) ? List.of() : dice.several(1, dice.tame() ? 3 : 2, scope::groupingKey);
        size = Math.min(rows, 1 + keys.size() * 6);
        Scope groups = scope.groupedBy(keys);
        List<String> having = dice.percent(25) ? List.of(groups.aggregatePredicate()) : List.of();
        if (nesting < MAX_NESTING && dice.percent(4)) {
            // An uncorrelated subquery, as none of the enclosing columns is offered to it.
            Scope none = Scope.of(dice, List.of());
            having = List.of("(COUNT(*) >= %s)".formatted(subqueries(none).scalar(Domain.INTEGER)));
        }
        return select.withGrouping(keys, having);
    }

    Source source(int room) {
        if (nesting < MAX_NESTING && dice.percent(dice.tame() ? 3 : 14)) {
            var nested = new QueryGenerator(dice, schema, nesting + 1);
            Query query = nested.query();
            size = nested.size;
            if (size <= room) {
                Source derived = Source.derived(query, dice.name("r"));
                return dice.percent(40) ? derived.reading(dice.name("cte"), derived.subquery()) : derived;
            }
        }
        List<String> fitting = schema.names().stream()
                .filter(relation -> schema.size(relation) <= Math.max(room, Schema.TABLE_SIZE))
                .toList();
        String name = dice.tame() && dice.percent(50) ? fitting.getLast() : dice.pick(fitting);
        size = schema.size(name);
        if (3 * size <= room && dice.percent(dice.tame() ? 1 : 6)) {
            size *= 3;
            return Source.derived(expanded(Source.named(name, dice.name("r"))), dice.name("r"));
        }
        return Source.named(name, dice.name("r"));
    }

    /** Each row with the values of a set-returning function of it. */
    private Query expanded(Source source) {
        Scope row = Scope.of(dice, source.references(schema));
        String function = dice.percent(50)
                ? "UNNEST((%s)[1:3])".formatted(row.expression(Domain.ARRAY))
                : "GENERATE_SERIES(1, LEAST(%s, 3)::INT)".formatted(row.expression(Domain.INTEGER));
        String column = Domain.INTEGER.newColumn(dice);
        List<String> names = source.columns(schema).stream()
                .map(old -> Domain.of(old).newColumn(dice))
                .toList();
        String items = IntStream.range(0, names.size())
                .mapToObj(i -> source.references(schema).get(i) + " AS " + names.get(i))
                .collect(Collectors.joining(", "));
        return new Query.Written(
                "SELECT %s, %s FROM %s %s %s AS %s ON TRUE"
                        .formatted(items, column, source.sql(true), dice.oneOf("JOIN", "LEFT JOIN"), function, column),
                Lists.plus(names, column));
    }

    /** An ordered window. Where the sequence of tied rows would show, they are ordered by all that can be seen of them. */
    private Item framed(Select select) {
        Scope scope = outputs(select);
        String value = scope.expression(Domain.INTEGER);
        String partition = scope.terms().isEmpty() || dice.percent(30)
                ? ""
                : "PARTITION BY " + dice.pick(scope.terms()).sql() + " ";
        String window = partition + "ORDER BY " + scope.expression(Domain.INTEGER) + direction();
        String call = dice.percent(50)
                ? dice.oneOf("COUNT(%s)", "MIN(%s)", "SUM(%s::INT)").formatted("(" + value + ")")
                        + " OVER (%s %s)"
                                .formatted(
                                        window,
                                        dice.oneOf(
                                                "",
                                                "",
                                                "RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING",
                                                "GROUPS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING"))
                : dice.oneOf("LAG(%s)", "LEAD(%s, 2, 0)", "FIRST_VALUE(%s)", "LAST_VALUE(%s)", "MAX(%s)")
                                .formatted(value)
                        + " OVER (%s%s, %s ROWS BETWEEN %s AND 1 FOLLOWING)"
                                .formatted(
                                        window,
                                        Select.TIE_BREAKERS,
                                        value,
                                        dice.oneOf("UNBOUNDED PRECEDING", "1 PRECEDING"));
        return new Item(call, Domain.INTEGER.newColumn(dice));
    }

    private Item windowed(Select select) {
        Scope rows = rows(select);
        String call = dice.oneOf("COUNT(%s)", "SUM(%s)", "MAX(%s)").formatted(rows.expression(Domain.INTEGER));
        String partition = dice.percent(80) ? "PARTITION BY " + rows.groupingKey() : "";
        return new Item("%s OVER (%s)".formatted(call, partition), Domain.MIXED.newColumn(dice));
    }

    private Select ranked(Select select) {
        Scope scope = outputs(select);
        String function = dice.oneOf("ROW_NUMBER", "ROW_NUMBER", "RANK", "DENSE_RANK");
        String partition = scope.terms().isEmpty() || dice.percent(25)
                ? ""
                : "PARTITION BY " + dice.pick(scope.terms()).sql() + " ";
        String order = dice.pick(select.items()).sql()
                + direction()
                + (function.equals("ROW_NUMBER") ? Select.TIE_BREAKERS : "");
        var rank = new Item(
                "%s() OVER (%sORDER BY %s)".formatted(function, partition, order), Domain.INTEGER.newColumn(dice));
        Select ranked = select.withItems(Lists.plus(select.items(), rank));
        if (dice.percent(50)) {
            return ranked;
        }
        Source source = Source.derived(ranked, dice.name("r"));
        String top = "(%s.%s %s)".formatted(source.alias(), rank.name(), dice.oneOf("= 1", "<= 2", "< 4", "> 1"));
        return Select.passing(ranked.columns(schema), source).withWhere(List.of(top));
    }

    private SubqueryGenerator subqueries(Scope outer) {
        return new SubqueryGenerator(dice, new QueryGenerator(dice, schema, nesting + 1), outer);
    }

    private boolean isFlat(Select select) {
        List<String> starred = select.from().getFirst().columns(schema);
        return select.grouping().isEmpty()
                && !select.sql().contains(" OVER ")
                && !starred.contains(select.items().getFirst().name());
    }

    /** Renames the items for a query that merges equal rows. */
    private List<Item> merged(List<Item> items) {
        return items.stream()
                .map(item ->
                        new Item(item.sql(), Domain.of(item.name()).merged().newColumn(dice)))
                .toList();
    }

    private String direction() {
        return dice.oneOf("", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST");
    }
}
