package dev.shunt.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.StoreId;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.MemorySnapshot;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a query reads and holds. Its answers are tested against PostgreSQL, in RandomQueriesTest. */
class QueryRunnerTest {
    private static final int ROWS = 20_000;

    private final MemorySnapshot snapshot = new MemorySnapshot();
    private final MemoryAllowance memory = new MemoryAllowance(1 << 20);

    @BeforeEach
    void createTables() {
        List<TableDefinition> tables = new GraphReader()
                .read(List.of(new SourceFile("tables.sql", """
                        CREATE TABLE lines (invoice INT, line INT, item BIGINT, PRIMARY KEY (invoice, line));
                        CREATE TABLE items (item BIGINT PRIMARY KEY, name TEXT);
                        """)))
                .tables();
        for (TableDefinition table : tables) {
            snapshot.put(
                    table,
                    LongStream.range(0, ROWS)
                            .mapToObj(i -> table.name().equals("lines")
                                    ? new Object[] {i / 2, i % 2, i}
                                    : new Object[] {i, "item " + i})
                            .toList());
        }
    }

    @Test
    void aLookupByKeyAsksForThatKeyAlone() {
        assertThat(run("SELECT item FROM lines WHERE line = $2 AND invoice = $1", 7L, 1L))
                .containsExactly(List.of("15"));
        assertThat(snapshot.prefixesAsked()).containsExactly(List.of(7L, 1L));
    }

    @Test
    void anInListAsksOnceForEachValueThatTheKeyCanHave() {
        assertThat(run("SELECT item FROM lines WHERE invoice IN (3.0, 3.00, 4.5, NULL, 5)"))
                .hasSize(4);
        assertThat(snapshot.prefixesAsked()).containsExactly(List.of(3L), List.of(5L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"line = 1 AND item < 4", "invoice / 2 = 0 AND line = 0", "invoice = 1 OR item = 2"})
    void otherFiltersAskForEverything(String condition) {
        assertThat(run("SELECT item FROM lines WHERE " + condition)).hasSize(2);
        assertThat(snapshot.prefixesAsked()).containsExactly(List.of());
    }

    @Test
    void aJoinFromFewRowsLooksUpTheirPartners() {
        assertThat(run("SELECT name FROM lines JOIN items USING (item) WHERE invoice = 2"))
                .containsExactlyInAnyOrder(List.of("item 4"), List.of("item 5"));
        assertThat(snapshot.prefixesAsked()).containsExactly(List.of(2L), List.of(4L), List.of(5L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"lines LEFT JOIN items ON lines.item = items.item", "items JOIN lines USING (item)"})
    void aJoinHoldsOnlyItsSmallerInput(String join) {
        assertThat(run("SELECT COUNT(*) FROM " + join + " WHERE invoice < 100")).containsExactly(List.of("200"));
    }

    @Test
    void aLimitStopsTheScan() {
        assertThat(run("SELECT * FROM lines LIMIT 3 OFFSET 2")).hasSize(3);
        assertThat(snapshot.rowsGiven()).isEqualTo(5);
    }

    @Test
    void aSortWithALimitHoldsFewRows() {
        assertThat(run("SELECT item FROM lines ORDER BY item DESC LIMIT 2 OFFSET 1"))
                .containsExactly(List.of("19998"), List.of("19997"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM items ORDER BY name",
                "SELECT DISTINCT name FROM items",
                "SELECT MAX(repeat(name, 2000)) FROM items WHERE item < 100 GROUP BY item",
                "SELECT COUNT(DISTINCT name) FROM items",
                "SELECT COUNT(*) FROM lines JOIN items USING (item)",
                "SELECT RANK() OVER (ORDER BY name) FROM items",
                "SELECT item FROM items EXCEPT SELECT item FROM lines"
            })
    void aQueryThatNeedsTooMuchFailsAndGivesItAllBack(String sql) {
        assertThat(failure(sql).state()).isEqualTo(SqlState.OUT_OF_MEMORY);
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void whatFailsIsNotLeftToTheShards() {
        assertThat(failure("SELECT 1 / line FROM lines").state()).isEqualTo(SqlState.DIVISION_BY_ZERO);
        assertThat(failure("SELECT 1 FROM lines WHERE 1 / line > 0").state()).isEqualTo(SqlState.DIVISION_BY_ZERO);
        assertThat(run("SELECT 1 FROM lines WHERE 1 / line > 0 AND NULLIF(line, 0) + 0 > 0"))
                .hasSize(ROWS / 2);
    }

    @Test
    void aFilterThatCouldFailStillSavesSendingRows() {
        assertThat(run("SELECT 1 FROM lines WHERE item * 2 < 6")).hasSize(3);
        assertThat(snapshot.rowsGiven()).isEqualTo(3);
    }

    @Test
    void anInterruptCancels() {
        Thread.currentThread().interrupt();
        try {
            assertThat(failure("SELECT COUNT(*) FROM lines, items").state()).isEqualTo(SqlState.QUERY_CANCELED);
        } finally {
            Thread.interrupted();
        }
    }

    @Test
    void aFailingRowFailsItsViewAndThoseBelowButNoOther() {
        Catalog.Readable items = snapshot.catalog().relations().get("items");
        var check = new StoreId(90);
        snapshot.put("ratios", new Catalog.Readable(items.fields(), items.flows(), List.of(check)));
        snapshot.put("report", new Catalog.Readable(items.fields(), items.flows(), List.of(check, new StoreId(91))));
        snapshot.fail(new RowFailure(check, SqlState.DIVISION_BY_ZERO, "division by zero", "(7, 0)"));

        assertThat(failure("SELECT * FROM ratios").state()).isEqualTo(SqlState.DIVISION_BY_ZERO);
        assertThat(failure("SELECT * FROM report LIMIT 1")).hasMessageContainingAll("ratios", "report", "(7, 0)");
        assertThat(run("SELECT * FROM items LIMIT 1")).hasSize(1);
    }

    private SqlException failure(String sql) {
        return assertThatExceptionOfType(SqlException.class)
                .isThrownBy(() -> run(sql))
                .actual();
    }

    private List<List<String>> run(String sql, Object... parameters) {
        var query = (BoundStatement.Query) StatementBinder.bind(sql, snapshot.catalog(), List.of());
        return MemorySnapshot.text(new QueryRunner(memory).run(query.rows(), List.of(parameters), snapshot));
    }
}
