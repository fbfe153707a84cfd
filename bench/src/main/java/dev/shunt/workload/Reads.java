package dev.shunt.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * What a workload's users read.
 *
 * @param invariants queries that give one row, whose values must all be equal
 */
public record Reads(List<Query> points, List<Query> ranges, List<String> invariants) {
    /** A query with a {@code ?} for each parameter. */
    public static final class Query {
        private final String sql;
        private final List<ColumnRecipe> parameters;

        private Query(JsonNode query, ToLongFunction<String> rowsOfTable) {
            sql = query.get("sql").asText();
            parameters = query.path("parameters")
                    .valueStream()
                    .map(recipe -> ColumnRecipe.of(recipe, false, rowsOfTable))
                    .toList();
        }

        public String sql() {
            return sql;
        }

        public List<String> drawParameters(RandomGenerator random) {
            return parameters.stream().map(recipe -> recipe.draw(random)).toList();
        }
    }

    static Reads of(JsonNode reads, ToLongFunction<String> rowsOfTable) {
        return new Reads(
                queries(reads.path("points"), rowsOfTable),
                queries(reads.path("ranges"), rowsOfTable),
                reads.path("invariants").valueStream().map(JsonNode::asText).toList());
    }

    private static List<Query> queries(JsonNode list, ToLongFunction<String> rowsOfTable) {
        return list.valueStream().map(query -> new Query(query, rowsOfTable)).toList();
    }
}
