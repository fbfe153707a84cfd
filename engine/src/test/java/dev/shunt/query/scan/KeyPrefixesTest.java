package dev.shunt.query.scan;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Precautions;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lookups by the first column of a view, through the flows that the planner really writes. */
class KeyPrefixesTest {
    private static final String TABLES = """
            CREATE TABLE sales (id INT PRIMARY KEY, shop INT, code VARCHAR(8), price NUMERIC(9,2), weight NUMERIC);
            CREATE TABLE shops (shop BIGINT PRIMARY KEY, name TEXT);
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT shop, COUNT(*) FROM sales GROUP BY shop                        | 7    | [[7]]
            SELECT shop::BIGINT, COUNT(*) FROM sales GROUP BY shop                | 7    | [[7]]
            SELECT code, COUNT(*) FROM sales GROUP BY code                        | ab   | [[ab]]
            SELECT price, COUNT(*) FROM sales GROUP BY price                      | 1.50 | [[1.5]]
            SELECT ROUND(weight, 1), COUNT(*) FROM sales GROUP BY 1               | 1.5  | [[1.5]]
            SELECT sales.shop, name FROM sales JOIN shops USING (shop)            | 7    | [[7]]
            SELECT shops.shop, id FROM sales LEFT JOIN shops USING (shop)         | 7    | [[7]]
            SELECT shop, id, name FROM sales FULL JOIN shops USING (shop)         | 7    | [[7]]
            SELECT shop, RANK() OVER (PARTITION BY shop ORDER BY id) FROM sales   | 7    | [[7]]
            SELECT ROUND(price, 1), COUNT(*) FROM sales GROUP BY price            | 1.5  | [[]]
            SELECT code::VARCHAR(1), COUNT(*) FROM sales GROUP BY code            | a    | [[]]
            SELECT COALESCE(shop, 7), COUNT(*) FROM sales GROUP BY shop           | 7    | [[]]
            """)
    void followTheKeyOnlyThroughWhatKeepsItsValue(String query, String value, String prefixes) {
        var file = new SourceFile("graph.sql", TABLES + "CREATE MATERIALIZED VIEW v AS " + query);
        GraphVersion version = new Planner()
                .taking(Precautions.ONLY_INDEXES)
                .plan(GraphVersion.EMPTY, List.of(file), new PlanOptions(false, false, false, Optional.empty()), 1)
                .next();
        Map<StoreId, Store> stores = version.dataflow().stores().stream().collect(toMap(Store::id, store -> store));
        Flow all = version.catalog().relations().get("v").flows().getFirst();
        Expression equality =
                Calls.of(Function.EQUAL, all.columns().getFirst(), new Expression.Constant(value, Type.UNKNOWN));
        var lookup =
                new Flow(all.source(), Expressions.and(List.of(all.filter(), equality)), all.columns(), all.copies());

        assertThat(KeyPrefixes.of(lookup, stores::get)).hasToString(prefixes);
    }
}
