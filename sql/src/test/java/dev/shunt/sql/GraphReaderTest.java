package dev.shunt.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GraphReaderTest {
    private static final SourceFile ORDERS =
            new SourceFile("a/orders.sql", "CREATE TABLE orders (id INT PRIMARY KEY, amount INT);");

    private final GraphReader reader = new GraphReader();

    @Test
    void readsATable() {
        Graph graph = read("""
                create table if not exists public."Lines" (
                  price numeric(5,2) default 1 + 0.005 not null,
                  line smallint,
                  "Order" bigint null,
                  constraint lines_key primary key ("Order", line));""");
        var money = new Type(Type.Kind.NUMERIC, 5, 2);
        var columns = List.of(
                new ColumnDefinition("price", money, true, new Constant(new BigDecimal("1.01"), money)),
                new ColumnDefinition("line", Type.SMALLINT, true, new Constant(null, Type.SMALLINT)),
                new ColumnDefinition("Order", Type.BIGINT, true, new Constant(null, Type.BIGINT)));
        assertThat(graph.tables()).contains(new TableDefinition("Lines", columns, List.of(2, 1)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT count(*) FROM t GROUP BY %s", "SELECT id FROM t ORDER BY %s LIMIT 1"})
    void limitsKeysAsItDoesColumns(String query) {
        IntFunction<String> graph = keys -> "CREATE TABLE t (id INT PRIMARY KEY); CREATE VIEW v AS "
                + query.formatted(IntStream.rangeClosed(1, keys)
                        .mapToObj(key -> "id + " + key)
                        .collect(Collectors.joining(",")));

        assertThat(read(graph.apply(1664)).views()).hasSize(1);
        assertThatThrownBy(() -> read(graph.apply(1665))).hasMessageContaining("1664 keys");
    }

    @Test
    void putsViewsAfterTheirInputsAndKeepsTheirText() {
        Graph graph = read("""
                CREATE MATERIALIZED VIEW top (total) AS SELECT sum(id), 'x' AS tag FROM middle WITH DATA; -- the end
                ;CREATE MATERIALIZED VIEW middle AS WITH top AS (TABLE orders) SELECT * FROM top""");
        assertThat(graph.views()).map(ViewDefinition::name).containsExactly("middle", "top");
        ViewDefinition top = graph.views().getLast();
        assertThat(top.fields()).containsExactly(new Field("total", Type.BIGINT), new Field("tag", Type.TEXT));
        assertThat(top.sql()).startsWith("CREATE MATERIALIZED VIEW top").endsWith("WITH DATA");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT id FROM »order_s | relation "order_s" does not exist; did you mean "orders"?
            SELECT »amuont FROM orders | column "amuont" does not exist; did you mean "amount"?
            SELECT id »+ true FROM orders | operator integer + boolean does not exist
            SELECT id FROM orders WHERE» | syntax error at end of input
            SELECT * FROM »v | views read each other in a cycle: v -> v
            »SELECT id, id FROM orders | column "id" specified more than once
            SELECT »random() | random() is not deterministic
            SELECT »'now'::timestamp | ``
            SELECT id FROM orders LIMIT »3 | LIMIT without ORDER BY is not deterministic
            SELECT (SELECT id FROM orders OFFSET »1) | OFFSET without ORDER BY is not deterministic
            SELECT »row_number() OVER () FROM orders | ROW_NUMBER without ORDER BY is not deterministic
            SELECT DISTINCT ON (»amount) id FROM orders | DISTINCT ON without ORDER BY is not deterministic
            SELECT »$1 | a parameter in a definition is not supported
            SELECT 1 »WITH NO DATA | WITH NO DATA is not supported
            """)
    void refusesABadView(String query, String message) {
        assertRefused("CREATE MATERIALIZED VIEW v AS " + query, message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CREATE TABLE »orders (id INT PRIMARY KEY) | relation "orders" is already defined at a/orders.sql:1:14
            CREATE TABLE x (»shunt_row_id INT) | column name "shunt_row_id" conflicts with a system column name
            CREATE TABLE x (id INT PRIMARY KEY, »PRIMARY KEY (id)) | multiple primary keys
            CREATE TABLE x (id INT, PRIMARY KEY (»ix)) | column "ix" named in key does not exist
            CREATE TABLE x (id INT PRIMARY KEY, »id INT) | column "id" specified more than once
            CREATE TABLE x (id »SERIAL PRIMARY KEY) | type "serial" is not supported
            CREATE TABLE x (id INT PRIMARY KEY »BANANA SPLIT) | syntax error at or near "BANANA"
            CREATE TABLE x (id INT PRIMARY KEY »UNIQUE) | UNIQUE is not supported
            CREATE TABLE x (id INT PRIMARY KEY »REFERENCES orders) | REFERENCES is not supported
            CREATE TABLE x (id INT PRIMARY KEY, CONSTRAINT c »CHECK (id > 0)) | CHECK is not supported
            CREATE TABLE x (id INT PRIMARY KEY, »FOREIGN KEY (id) REFERENCES orders) | FOREIGN KEY is not supported
            CREATE TABLE x (id INT PRIMARY KEY »GENERATED ALWAYS AS IDENTITY) | GENERATED is not supported
            CREATE TABLE x (id INT PRIMARY KEY) »PARTITION BY HASH (id) | the storage option PARTITION is not
            CREATE TABLE x (id INT PRIMARY KEY, d DATE DEFAULT »now()) | now() is not deterministic
            CREATE TABLE x (id INT PRIMARY KEY DEFAULT »'one') | invalid input syntax
            CREATE TABLE »held.x (id INT PRIMARY KEY) | changing the schema "held" is not supported
            CREATE TABLE x (id INT PRIMARY KEY) »CREATE TABLE y () | syntax error at or near "CREATE"
            SET TIME ZONE »'Mars/Olympus' | time zone "Mars/Olympus" not recognized
            »CREATE UNIQUE INDEX ON orders (id) | CREATE UNIQUE INDEX is not supported
            »INSERT INTO orders VALUES (1) | INSERT is not supported
            """)
    void refusesABadStatement(String statement, String message) {
        assertRefused(statement, message);
    }

    @Test
    void namesANoBreakSpace() {
        assertThatThrownBy(() -> read("CREATE VIEW v AS SELECT\u00A0id FROM orders"))
                .hasMessageContaining("no-break space");
    }

    @Test
    void namesTheViewsOfACycleAndNoOthers() {
        assertThatThrownBy(() -> read("""
                        CREATE MATERIALIZED VIEW entry AS TABLE a;
                        CREATE MATERIALIZED VIEW a AS TABLE b;
                        CREATE MATERIALIZED VIEW b AS SELECT 1 FROM orders WHERE EXISTS (TABLE a);"""))
                .hasMessage("b/test.sql:3:72: views read each other in a cycle: a -> b -> a");
    }

    @Test
    void readsAChainOfThousandsAndBindsAgainOnlyWhatChanged() {
        var files = new ArrayList<>(List.of(ORDERS));
        for (int link = 0; link < 5000; link++) {
            files.add(link(link, link == 4999 ? "SELECT amount FROM orders" : "SELECT amount FROM v" + (link + 1)));
        }
        Graph before = reader.read(files);

        files.set(5000, link(4999, "SELECT amount + 1 AS amount FROM orders"));
        Graph sameColumns = reader.read(files);
        assertThat(sameColumns.views().getFirst()).isNotEqualTo(before.views().getFirst());
        assertThat(sameColumns.views().get(1)).isSameAs(before.views().get(1));

        files.set(5000, link(4999, "SELECT amount::text FROM orders"));
        assertThat(reader.read(files).views().getLast().fields()).containsExactly(new Field("amount", Type.TEXT));
    }

    @Test
    void aCopySharesWhatWasReadAndLeavesItRemembered() {
        SourceFile first = link(0, "SELECT id FROM orders");
        List<SourceFile> files = List.of(ORDERS, first, link(1, "SELECT id FROM v0"));
        Graph graph = reader.read(files);

        Graph other = reader.copy().read(List.of(ORDERS, first, link(1, "SELECT -id AS id FROM v0")));

        assertThat(other.views().getFirst()).isSameAs(graph.views().getFirst());
        assertThat(other.views().getLast()).isNotEqualTo(graph.views().getLast());
        assertThat(reader.read(files)).isSameAs(graph);
    }

    @Test
    void aChangedPrimaryKeyIsSeenByAnUnchangedView() {
        SourceFile view = link(0, "SELECT id, amount FROM orders GROUP BY id");
        reader.read(List.of(ORDERS, view));
        var rekeyed = new SourceFile(ORDERS.path(), "CREATE TABLE orders (id INT, amount INT PRIMARY KEY)");
        assertThatThrownBy(() -> reader.read(List.of(rekeyed, view)))
                .hasMessageContaining("must appear in the GROUP BY");
    }

    private static SourceFile link(int number, String query) {
        return new SourceFile("v" + number + ".sql", "CREATE MATERIALIZED VIEW v" + number + " AS " + query);
    }

    private void assertRefused(String marked, String message) {
        assertThatThrownBy(() -> read("-- A comment.\r\n" + marked.replace("»", "")))
                .isInstanceOf(SqlException.class)
                .hasMessageStartingWith("b/test.sql:2:" + (marked.indexOf('»') + 1) + ": " + message);
    }

    private Graph read(String text) {
        return reader.read(List.of(new SourceFile("b/test.sql", text), ORDERS));
    }
}
