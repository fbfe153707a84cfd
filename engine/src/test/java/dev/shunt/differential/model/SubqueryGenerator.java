package dev.shunt.differential.model;

import dev.shunt.differential.model.Select.Form;
import dev.shunt.differential.model.Select.Item;
import java.util.ArrayList;
import java.util.List;

/** Draws subqueries, most of which refer to the row that encloses them. */
final class SubqueryGenerator {
    private final Dice dice;
    private final QueryGenerator nested;
    private final Scope outer;

    SubqueryGenerator(Dice dice, QueryGenerator nested, Scope outer) {
        this.dice = dice;
        this.nested = nested;
        this.outer = outer;
    }

    String predicate() {
        Domain domain = outer.likelyDomain();
        String not = dice.oneOf("", "NOT ");
        String comparison = dice.oneOf(" = ", " < ", " >= ", " <> ");
        String test = switch (dice.between(0, 6)) {
            case 0, 1 -> not + "EXISTS " + column(90, Domain.INTEGER);
            case 2, 3 -> outer.expression(domain) + " " + not + "IN " + column(25, domain);
            case 4 -> outer.expression(domain) + comparison + dice.oneOf("ANY ", "ALL ") + column(40, domain);
            default -> outer.expression(domain) + comparison + scalar(domain);
        };
        return dice.percent(15) ? "(%s OR %s)".formatted(test, outer.predicate()) : "(" + test + ")";
    }

    /** Never gives more than one row. */
    String scalar(Domain domain) {
        Select select = rows(60);
        Scope inner = nested.rows(select);
        return dice.percent(85)
                ? giving(select, inner.groupedBy(List.of()).aggregate(domain), domain)
                : giving(select.withForm(new Form.Top(" DESC", 1, 0)), inner.expression(domain), domain);
    }

    private String column(int correlatedPercent, Domain domain) {
        Select select = rows(correlatedPercent);
        if (dice.percent(15)) {
            List<String> keys = List.of(nested.rows(select).groupingKey());
            select = select.withGrouping(
                    keys, List.of(nested.rows(select).groupedBy(keys).aggregatePredicate()));
        }
        return giving(select, nested.outputs(select).expression(domain), domain);
    }

    private Select rows(int correlatedPercent) {
        Select select = Select.of(List.of(), nested.source(QueryGenerator.MAX_SIZE / 4));
        Scope inner = nested.rows(select);
        var where = new ArrayList<String>();
        if (dice.percent(correlatedPercent)) {
            inner.equalityWith(outer, false).filter(_ -> dice.percent(90)).ifPresent(where::add);
            inner.equalityWith(outer, true)
                    .filter(_ -> dice.percent(25))
                    .ifPresent(equality -> where.add(equality.replace("=", dice.oneOf("<", "<>", ">="))));
        }
        if (dice.percent(40)) {
            where.add(nested.wherePredicate(select));
        }
        return select.withWhere(where);
    }

    private String giving(Select select, String value, Domain domain) {
        return "("
                + select.withItems(List.of(new Item(value, domain.newColumn(dice))))
                        .sql() + ")";
    }
}
