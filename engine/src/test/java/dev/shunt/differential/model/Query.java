package dev.shunt.differential.model;

import java.util.List;
import java.util.function.UnaryOperator;

public sealed interface Query permits Select, Query.Combined, Query.Written {
    String sql();

    List<String> columns(Schema schema);

    /** Applies a function to every piece of text, names included. */
    Query mapText(UnaryOperator<String> change);

    /** A query that was not drawn, and is not edited. */
    record Written(String sql, List<String> names) implements Query {
        @Override
        public List<String> columns(Schema schema) {
            return names;
        }

        @Override
        public Query mapText(UnaryOperator<String> change) {
            return new Written(change.apply(sql), names.stream().map(change).toList());
        }
    }

    /** A set operation. */
    record Combined(Query left, String operator, Query right) implements Query {
        @Override
        public String sql() {
            return "(%s) %s (%s)".formatted(left.sql(), operator, right.sql());
        }

        @Override
        public List<String> columns(Schema schema) {
            return left.columns(schema);
        }

        @Override
        public Query mapText(UnaryOperator<String> change) {
            return new Combined(left.mapText(change), operator, right.mapText(change));
        }
    }
}
