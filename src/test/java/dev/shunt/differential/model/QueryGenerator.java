package dev.shunt.differential.model;

import dev.shunt.differential.model.Select.Form;
import dev.shunt.differential.model.Select.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Draws one query over a schema. */
final class QueryGenerator {
    private static final int MAX_SIZE = 250;
    private static final int MAX_NESTING = 2;

    private final Dice dice;
    private final Schema schema;
    private int nesting;
    /** About how many rows the query that was drawn last can have. */
    private int size;

    QueryGenerator(Dice dice, Schema schema) {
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
                Optional<Select> failing = withFailure(select);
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
        return nesting < MAX_NESTING && dice.percent(25) ? subqueryPredicate(rows) : rows.predicate();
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
            equality(left, right, how.equals("FULL JOIN")).ifPresent(on::add);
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
        int rows = size;
        var items = new ArrayList<Item>();
        for (Scope.Term term : dice.shuffled(outputs(select).terms())) {
            if (select.grouping().isPresent() ? dice.percent(90) : items.size() < 2) {
                items.add(new Item(term.sql(), term.domain().newColumn(dice)));
            }
        }
        items.addAll(dice.several(1, 3, () -> newItem(select)));
        if (nesting < MAX_NESTING && select.grouping().isEmpty() && dice.percent(10)) {
            Domain domain = dice.oneOf(Domain.INTEGER, Domain.MIXED, Domain.BOOLEAN);
            Scope scope = rows(select);
            String subquery = domain == Domain.BOOLEAN ? subqueryPredicate(scope) : scalar(scope, domain);
            items.add(new Item(subquery, domain.newColumn(dice)));
            size = rows;
            return select.withItems(items);
        }
        return switch (dice.between(0, 15)) {
            case 0, 1 ->
                select.withForm(new Form.Distinct()).withItems(merged(items.subList(0, (items.size() + 1) / 2)));
            case 2 ->
                select.withItems(items).withForm(new Form.Top(direction(), dice.between(1, 4), dice.oneOf(0, 0, 1)));
            case 3, 4 -> ranked(select.withItems(items));
            default -> select.withItems(items);
        };
    }

    /** Everything but the items. */
    private Select body() {
        Select select = Select.of(List.of(), source(MAX_SIZE));
        int rows = size;
        for (int joins = dice.oneOf(0, 0, 0, 1, 1, 2); joins > 0 && rows * Schema.TABLE_SIZE <= MAX_SIZE; joins--) {
            select = withJoin(select, MAX_SIZE / rows);
            boolean keyed = !select.from().getLast().on().isEmpty();
            rows = Math.max(rows, rows * size / (keyed ? 4 : 1));
        }
        for (int predicates = dice.oneOf(0, 0, 0, 1, 1, 2); predicates > 0; predicates--) {
            select = select.withWhere(Lists.plus(select.where(), wherePredicate(select)));
        }
        size = rows;
        if (dice.percent(60)) {
            return select;
        }
        Scope scope = rows(select);
        List<String> keys = dice.percent(15) ? List.of() : dice.several(1, 2, scope::groupingKey);
        size = Math.min(rows, 1 + keys.size() * 6);
        return select.withGrouping(
                keys, dice.percent(25) ? List.of(scope.groupedBy(keys).aggregatePredicate()) : List.of());
    }

    private Source source(int room) {
        if (nesting < MAX_NESTING && dice.percent(14)) {
            nesting++;
            Query query = query();
            nesting--;
            if (size <= room) {
                Source derived = Source.derived(query, dice.name("r"));
                return dice.percent(40) ? derived.reading(dice.name("cte"), derived.subquery()) : derived;
            }
        }
        String name = dice.pick(schema.names().stream()
                .filter(relation -> schema.size(relation) <= Math.max(room, Schema.TABLE_SIZE))
                .toList());
        size = schema.size(name);
        return Source.named(name, dice.name("r"));
    }

    private Optional<String> equality(Scope left, Scope right, boolean plain) {
        Domain domain = dice.percent(50) ? Domain.INTEGER : left.likelyDomain();
        Domain other = domain == Domain.INTEGER && dice.percent(10) ? Domain.MIXED : domain;
        String template = plain || dice.percent(88)
                ? "(%s = %s)"
                : domain == Domain.INTEGER && dice.percent(60) ? "((%s + 1) = %s)" : "(%s IS NOT DISTINCT FROM %s)";
        return left.column(domain)
                .flatMap(first -> right.column(other).map(second -> template.formatted(first, second)));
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

    private String subqueryPredicate(Scope outer) {
        Domain domain = outer.likelyDomain();
        String not = dice.oneOf("", "NOT ");
        String test = switch (dice.between(0, 2)) {
            case 0 -> not + "EXISTS " + subquery(outer, 90, Domain.INTEGER, false);
            case 1 -> outer.expression(domain) + " " + not + "IN " + subquery(outer, 25, domain, false);
            default -> outer.expression(domain) + dice.oneOf(" = ", " < ", " >= ") + scalar(outer, domain);
        };
        return dice.percent(15) ? "(%s OR %s)".formatted(test, outer.predicate()) : "(" + test + ")";
    }

    private String scalar(Scope outer, Domain domain) {
        return subquery(outer, 60, domain, true);
    }

    private String subquery(Scope outer, int correlatedPercent, Domain domain, boolean aggregated) {
        nesting++;
        Select select = Select.of(List.of(), source(MAX_SIZE / 4));
        Scope inner = rows(select);
        var where = new ArrayList<String>();
        if (dice.percent(correlatedPercent)) {
            equality(inner, outer, false).filter(_ -> dice.percent(90)).ifPresent(where::add);
            equality(inner, outer, true)
                    .filter(_ -> dice.percent(25))
                    .ifPresent(equality -> where.add(equality.replace("=", dice.oneOf("<", "<>", ">="))));
        }
        if (dice.percent(40)) {
            where.add(wherePredicate(select));
        }
        nesting--;
        String value = aggregated ? inner.groupedBy(List.of()).aggregate(domain) : inner.expression(domain);
        Select whole = select.withWhere(where).withItems(List.of(new Item(value, domain.newColumn(dice))));
        return "(" + whole.sql() + ")";
    }

    /** Adds something that fails on some rows, in a place where SQL leaves no doubt which rows reach it. */
    private Optional<Select> withFailure(Select select) {
        if (select.from().stream().anyMatch(source -> source.subquery().isPresent())
                || select.sql().contains(" OVER ")) {
            return Optional.empty();
        }
        return rows(select).column(Domain.INTEGER).map(column -> {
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
            return select.withItems(Lists.plus(select.items(), new Item(value, Domain.INTEGER.newColumn(dice))));
        });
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
