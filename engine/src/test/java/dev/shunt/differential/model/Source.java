package dev.shunt.differential.model;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * One entry of a FROM clause.
 *
 * @param join how it is joined to those before it; ignored for the first
 * @param name a table or view, or the name of the subquery if that is written as a CTE, or else empty
 */
record Source(String join, String name, Optional<Query> subquery, String alias, List<String> on) {
    static final String COMMA = ",";
    static final String CROSS = "CROSS JOIN";
    static final String INNER = "JOIN";

    static Source named(String name, String alias) {
        return new Source(CROSS, name, Optional.empty(), alias, List.of());
    }

    static Source derived(Query query, String alias) {
        return new Source(CROSS, "", Optional.of(query), alias, List.of());
    }

    Source joined(String how, List<String> condition) {
        return new Source(how, name, subquery, alias, condition);
    }

    Source reading(String newName, Optional<Query> newSubquery) {
        return new Source(join, newName, newSubquery, alias, on);
    }

    boolean isInner() {
        return List.of(COMMA, CROSS, INNER).contains(join);
    }

    boolean takesCondition() {
        return !join.equals(COMMA) && !join.equals(CROSS);
    }

    List<String> columns(Schema schema) {
        return subquery.map(query -> query.columns(schema)).orElseGet(() -> schema.columns(name));
    }

    List<String> references(Schema schema) {
        return columns(schema).stream().map(column -> alias + "." + column).toList();
    }

    Optional<String> commonTableSql() {
        return subquery.filter(_ -> !name.isEmpty()).map(query -> "%s AS (%s)".formatted(name, query.sql()));
    }

    String sql(boolean first) {
        String relation = (name.isEmpty() ? "(" + subquery.orElseThrow().sql() + ")" : name) + " " + alias;
        if (first) {
            return relation;
        }
        String condition = on.isEmpty() ? "TRUE" : String.join(" AND ", on);
        return " " + join + " " + relation + (takesCondition() ? " ON " + condition : "");
    }

    Source mapText(UnaryOperator<String> change) {
        return new Source(
                join,
                change.apply(name),
                subquery.map(query -> query.mapText(change)),
                change.apply(alias),
                on.stream().map(change).toList());
    }
}
