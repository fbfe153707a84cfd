package dev.shunt.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * What a workload's users read.
 *
 * @param invariants queries that give one row, whose values must all be equal
 */
public record Reads(List<Query> points, List<Query> ranges, List<String> invariants, Application application) {
    /**
     * What is read only when a run asks for readers.
     *
     * @param indexes statements that are then added to the graph
     * @param peerIndexes those that only a peer needs, as Shunt keeps these views by those keys
     * @param lookups what many clients read beside the traffic. Each row must start with the first parameter
     * @param queries what one client reads after the traffic, as it also does the lookups
     */
    public record Application(
            List<String> indexes, List<String> peerIndexes, List<Query> lookups, List<Query> queries) {}

    /** A query with a {@code ?} for each parameter. */
    public static final class Query {
        private final String name;
        private final String sql;
        private final List<ColumnRecipe> parameters;

        private Query(JsonNode query, ToLongFunction<String> rowsOfTable) {
            sql = query.get("sql").asText();
            name = query.path("name").asText(sql);
            parameters = query.path("parameters")
                    .valueStream()
                    .map(recipe -> ColumnRecipe.of(recipe, false, rowsOfTable))
                    .toList();
        }

        public String name() {
            return name;
        }

        public String sql() {
            return sql;
        }

        /** The driver keeps the statement prepared on the server. */
        public PreparedStatement prepare(Connection connection, List<String> values) throws SQLException {
            PreparedStatement statement = connection.prepareStatement(sql);
            for (int i = 0; i < values.size(); i++) {
                statement.setObject(i + 1, values.get(i), Types.OTHER);
            }
            return statement;
        }

        public List<String> drawParameters(RandomGenerator random) {
            return parameters.stream().map(recipe -> recipe.draw(random)).toList();
        }
    }

    static Reads of(JsonNode reads, ToLongFunction<String> rowsOfTable) {
        JsonNode application = reads.path("application");
        return new Reads(
                queries(reads.path("points"), rowsOfTable),
                queries(reads.path("ranges"), rowsOfTable),
                texts(reads.path("invariants")),
                new Application(
                        texts(application.path("indexes")),
                        texts(application.path("peer_indexes")),
                        queries(application.path("lookups"), rowsOfTable),
                        queries(application.path("queries"), rowsOfTable)));
    }

    private static List<String> texts(JsonNode list) {
        return list.valueStream().map(JsonNode::asText).toList();
    }

    private static List<Query> queries(JsonNode list, ToLongFunction<String> rowsOfTable) {
        return list.valueStream().map(query -> new Query(query, rowsOfTable)).toList();
    }
}
