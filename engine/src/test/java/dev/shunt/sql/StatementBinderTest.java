package dev.shunt.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Typing;
import dev.shunt.sql.BoundStatement.OnConflict;
import dev.shunt.testing.Postgres;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementBinderTest {
    private static final String MARK = "»";

    private static Sample sample;

    @BeforeAll
    static void load() throws SQLException {
        sample = Sample.small();
        sample.postgres().setAutoCommit(false);
    }

    @AfterAll
    static void close() throws SQLException {
        sample.close();
    }

    @AfterEach
    void rollBack() throws SQLException {
        sample.postgres().rollback();
    }

    static Stream<String> queries() {
        return Sample.statements("queries.sql");
    }

    static Stream<String> mistakes() {
        return Sample.statements("mistakes.sql");
    }

    static Stream<String> unsupported() {
        return Sample.statements("unsupported.sql");
    }

    static Stream<String> writes() {
        return Sample.statements("writes.sql");
    }

    @ParameterizedTest
    @MethodSource("queries")
    void answersAsPostgresDoes(String sql) throws SQLException {
        sample.assertSameColumns(sql);
        sample.assertSameRows(sql, sql.endsWith("-- ordered"));
    }

    @ParameterizedTest
    @MethodSource("mistakes")
    void refusesWhatPostgresRefuses(String marked) {
        SQLException expected = catchThrowableOfType(
                SQLException.class, () -> Postgres.execute(sample.postgres(), marked.replace(MARK, "")));
        assertThat(refusal(marked).state().code()).as(marked).isEqualTo(expected.getSQLState());
    }

    @ParameterizedTest
    @MethodSource("unsupported")
    void namesWhatItDoesNotSupport(String line) throws SQLException {
        String[] parts = line.split(" -- ", -1);
        Postgres.execute(sample.postgres(), parts[0].replace(MARK, ""));
        LocatedException error = refusal(parts[0]);
        assertThat(error.state()).as(line).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
        assertThat(error).hasMessageContaining(parts[1]);
    }

    @ParameterizedTest
    @MethodSource("writes")
    void writesTheRowsThatPostgresWrites(String sql) throws SQLException {
        switch (sample.bind(sql)) {
            case BoundStatement.Insert insert ->
                assertWrites(sql, insert.table(), sample.memory().query(insert.rows()));
            case BoundStatement.Update update ->
                assertWrites(sql, update.table(), sample.memory().query(update.rows()));
            case BoundStatement.Delete delete ->
                assertWrites(sql, delete.table(), sample.memory().query(delete.rows()));
            case BoundStatement.Query _ -> throw new AssertionError("not a write: " + sql);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT $1, $2::int, $3 + 1.5, lower($4), $5 = $6",
                "SELECT * FROM t WHERE id = $1 AND d > $3 AND n BETWEEN $2 AND $4 AND $5 AND s LIKE $6 || '%'",
                "SELECT * FROM u WHERE id IN ($1, $2) AND $3 IN (SELECT d FROM t) AND (a, ts) = ($4, $5)",
                "SELECT coalesce($1, a), CASE WHEN $2 THEN $3 ELSE n END FROM t ORDER BY id LIMIT $4 OFFSET $5",
                "SELECT a FROM t UNION SELECT $1",
                "SELECT substring($1 FROM $2), substring(s FROM $3 FOR 2), substring(s FOR $4), substr(s, $5, $6) FROM t",
                "SELECT substring($1 FROM $2::int FOR $3), substring(s FROM 2 FOR $4) FROM t",
                "INSERT INTO u VALUES ($1, $2, $3, $4, $5, $6)",
                "INSERT INTO t (id, n) SELECT $1, $2 ON CONFLICT (id) DO UPDATE SET d = $3 WHERE t.b > $4",
                "UPDATE t SET n = $1 WHERE EXISTS (SELECT 1 FROM u WHERE x = $2 AND u.a = t.a)"
            })
    void infersParameterTypesAsPostgresDoes(String sql) throws SQLException {
        Postgres.execute(sample.postgres(), "DEALLOCATE ALL; PREPARE probe AS " + sql);
        String expected = Postgres.query(
                        sample.postgres(),
                        "SELECT array_to_string(parameter_types, ',') FROM pg_prepared_statements WHERE name = 'probe'")
                .getFirst()
                .getFirst();
        assertThat(sample.bind(sql).parameterTypes().stream().map(Type::sqlName).collect(Collectors.joining(",")))
                .isEqualTo(expected);
    }

    /** PostgreSQL takes them for a pattern and an escape. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT »substring($1 FROM $2 FOR $3)",
                "SELECT »substring(s, $1, $2) FROM t",
                "SELECT »substring(s FROM '2' FOR $1) FROM t",
                "SELECT »substring(s FROM $1 FOR '2') FROM t"
            })
    void untypedParametersOfSubstringAreNotTakenForNumbers(String marked) {
        LocatedException error = refusal(marked);
        assertThat(error.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
        assertThat(error).hasMessageContaining("SUBSTRING");
    }

    @Test
    void aParameterHasOneTypeEvenWhereItComesBeforeTheUseThatDecidesIt() {
        BoundStatement.Query query = sample.query("SELECT $1 FROM t WHERE $1 IS NULL OR id = $1");
        assertThat(query.parameterTypes()).containsExactly(Type.INT);
        assertThat(query.fields()).containsExactly(new Field("?column?", Type.INT));
    }

    @Test
    void aLimitByParameterNeedsItsValue() {
        String sql = "SELECT id FROM t ORDER BY id LIMIT $1 OFFSET $2";
        assertThat(sample.bind(sql).needsValues()).isTrue();
        assertThat(sample.bind("SELECT now()").needsValues()).isTrue();
        assertThat(sample.bind("SELECT id FROM t WHERE id = $1 LIMIT 1").needsValues())
                .isFalse();
        var query = (BoundStatement.Query) StatementBinder.bind(
                sql, sample.memory().catalog(), new Typing(Zone.UTC), List.of(Type.INT, Type.BIGINT), List.of(2L, 3L));
        assertThat(sample.memory().query(query.rows())).containsExactly(List.of("4"), List.of("5"));
    }

    @Test
    void conflictExpressionsSeeTheExistingRowThenTheProposedOne() {
        var insert = (BoundStatement.Insert) sample.bind("""
                INSERT INTO e VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET a = e.a - excluded.a
                WHERE e.a > excluded.a RETURNING *, a + 1 AS next""");
        var update = (OnConflict.DoUpdate) insert.onConflict();
        Object[] both = {1L, 30L, 1L, 5L};
        assertThat(update.newRow())
                .map(column -> Evaluator.strict(column).evaluate(both))
                .containsExactly(1L, 25L);
        assertThat(Evaluator.strict(update.condition()).test(both)).isTrue();
        assertThat(insert.returning().orElseThrow().fields()).map(Field::name).containsExactly("id", "a", "next");
    }

    @Test
    void aViewCannotBeWritten() {
        sample.memory().put("summary", new Catalog.Readable(List.of(new Field("a", Type.INT)), List.of(), List.of()));
        assertThat(refusal("DELETE FROM »summary").state()).isEqualTo(SqlState.WRONG_OBJECT_TYPE);
    }

    @Test
    void textTooLongForItsColumnFailsInsteadOfBeingCut() {
        var insert = (BoundStatement.Insert) sample.bind("INSERT INTO u (id, v) VALUES (7, 'too long')");
        assertThatThrownBy(() -> sample.memory().query(insert.rows()))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.STRING_TOO_LONG));
    }

    @Test
    void aScalarSubqueryFailsOnASecondRow() {
        BoundStatement.Query query = sample.query("SELECT (SELECT id FROM u WHERE u.a = t.a) FROM t");
        assertThatThrownBy(() -> sample.memory().query(query.rows()))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.state()).isEqualTo(SqlState.CARDINALITY_VIOLATION));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"(%s)", "%s + 1", "abs(%s)", "(SELECT %s)", "CASE WHEN true THEN %s END", "%s UNION SELECT 1"})
    void deepNestingIsRefusedBeforeItOverflowsTheStack(String shape) {
        var depth = new AtomicInteger();
        assertThatThrownBy(() -> {
                    for (String nested = "1"; depth.incrementAndGet() < 1000; nested = shape.formatted(nested)) {
                        sample.bind("SELECT " + nested);
                    }
                })
                .hasMessageContaining("levels deep");
        assertThat(depth).hasValueGreaterThan(100);
    }

    @Test
    void everyPrefixOfAQueryEitherBindsOrIsRefusedWithAPosition() {
        Stream.concat(queries(), writes()).forEach(sql -> {
            for (int end = 0; end < sql.length(); end++) {
                try {
                    sample.bind(sql.substring(0, end));
                } catch (LocatedException error) {
                    assertThat(error.position()).isBetween(1, end + 1);
                }
            }
        });
    }

    private static void assertWrites(String sql, TableDefinition table, List<List<String>> rows) throws SQLException {
        int width = table.columns().size();
        // PostgreSQL also returns the columns of FROM and USING, after the table's own.
        List<List<String>> expected = Postgres.query(sample.postgres(), sql + " RETURNING *").stream()
                .map(row -> row.subList(0, width))
                .toList();
        assertThat(rows)
                .as(sql)
                .map(row -> row.subList(row.size() - width, row.size()))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    private static LocatedException refusal(String marked) {
        LocatedException error =
                catchThrowableOfType(LocatedException.class, () -> sample.bind(marked.replace(MARK, "")));
        assertThat(error).as(marked).isNotNull();
        assertThat(error.position())
                .as("%s: %s", marked, error.getMessage())
                .isEqualTo(marked.codePointCount(0, marked.indexOf(MARK)) + 1);
        return error;
    }
}
