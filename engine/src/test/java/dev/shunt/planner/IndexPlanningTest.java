package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexPlanningTest {
    private static final String GRAPH = """
            CREATE TABLE sales (id BIGINT PRIMARY KEY, shop INT, day DATE, amount NUMERIC(8, 2), note JSONB);
            CREATE VIEW big AS SELECT id, shop, amount * 2 AS twice FROM sales WHERE amount > 10;
            CREATE INDEX by_shop ON big (shop DESC);
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            amount * 2  | amount * 3                 | 0 | 0
            by_shop     | renamed                    | 0 | 0
            ON big      | ON ONLY public.big USING btree | 0 | 0
            amount > 10 | amount > 11                | 1 | 1
            SELECT id,  | SELECT id, day,            | 1 | 0
            shop DESC   | shop                       | 1 | 0
            """)
    void anIndexKeepsWhatItCan(String before, String after, int fills, int forks) {
        Plan first = plan(GraphVersion.EMPTY, GRAPH, 1);
        Plan edit = plan(first.next(), GRAPH.replace(before, after), first.nextFreeNumber());
        assertThat(edit.tables()).isNotEmpty();
        assertThat(edit.transition().fills()).hasSize(fills);
        assertThat(edit.transition().forks()).isEqualTo(forks);
        assertThat(edit.next().released().dataflow().stores()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE UNIQUE INDEX i ON sales (shop)                 | CREATE UNIQUE INDEX is not supported
            CREATE INDEX i ON sales USING gin (note)              | the index method "gin" is not supported
            CREATE INDEX i ON sales (shop int4_ops)               | the operator class int4_ops
            CREATE INDEX i ON sales (note)                        | a value of type jsonb
            CREATE INDEX i ON sales (shoq)                        | "shoq" does not exist
            CREATE INDEX i ON sales (shop) INCLUDE (gone)         | "gone" does not exist
            CREATE INDEX i ON sale (shop)                         | "sale" does not exist
            CREATE INDEX big ON sales (shop)                      | "big" is already defined
            CREATE INDEX i ON by_shop (shop)                      | "by_shop" is an index
            CREATE VIEW v AS SELECT * FROM by_shop                | "by_shop" is an index
            CREATE INDEX i ON sales (max(shop))                   | follows from its row alone
            CREATE INDEX i ON sales (id) WHERE day > current_date | follows from its row alone
            CREATE INDEX i ON sales (id) WHERE shop               | must be type boolean
            CREATE INDEX i ON sales (id) WITH (spread = 0)        | spread must be
            CREATE INDEX i ON sales (id) WITH (fillfactor = 70)   | the index option fillfactor
            """)
    void mistakesAreNamed(String statement, String message) {
        assertThatThrownBy(() -> plan(GraphVersion.EMPTY, GRAPH + statement, 1))
                .hasMessageStartingWith("graph.sql:4:")
                .hasMessageContaining(message);
    }

    private static Plan plan(GraphVersion live, String sql, int firstFreeNumber) {
        return new Planner()
                .plan(
                        live,
                        List.of(new SourceFile("graph.sql", sql)),
                        new PlanOptions(false, false, false, Optional.empty()),
                        firstFreeNumber);
    }
}
