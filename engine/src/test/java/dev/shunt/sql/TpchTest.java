package dev.shunt.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.rewrite.PushDownFilters;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TpchTest {
    private static final double SCALE = 0.01;
    private static final Map<String, String> COMPOSITE_KEYS =
            Map.of("lineitem", "l_orderkey, l_linenumber", "partsupp", "ps_partkey, ps_suppkey");

    private static Sample sample;

    @BeforeAll
    static void load() throws SQLException {
        List<TpchTable<?>> tables = TpchTable.getTables();
        sample = Sample.of(
                tables.stream().map(TpchTest::definition).collect(joining()),
                tables.stream().map(TpchTest::insert).collect(joining())
                        + "CREATE INDEX ON lineitem (l_partkey); CREATE INDEX ON orders (o_custkey); ANALYZE");
    }

    @AfterAll
    static void close() throws SQLException {
        sample.close();
    }

    static IntStream numbers() {
        return IntStream.rangeClosed(1, 22);
    }

    @ParameterizedTest
    @MethodSource("numbers")
    void answersAsPostgresDoes(int number) throws SQLException {
        sample.assertSameColumns(query(number));
        sample.assertSameRows(query(number), false);
    }

    @ParameterizedTest
    @MethodSource("numbers")
    void everyJoinIsOnAnEqualityOrWithASingleRow(int number) {
        Relation plan = PushDownFilters.apply(sample.query(query(number)).rows());
        assertThat(joins(plan))
                .allMatch(join -> isSingleRow(join.left())
                        || isSingleRow(join.right())
                        || Expressions.conjuncts(join.condition()).stream()
                                .anyMatch(test ->
                                        test instanceof Expression.Call call && call.function() == Function.EQUAL));
    }

    private static boolean isSingleRow(Relation relation) {
        return switch (relation) {
            case Relation.Aggregate aggregate -> aggregate.keys().isEmpty();
            case Relation.Filter filter -> isSingleRow(filter.input());
            case Relation.Project project -> isSingleRow(project.input());
            default -> false;
        };
    }

    private static Stream<Relation.Join> joins(Relation relation) {
        return switch (relation) {
            case Relation.Join join ->
                Stream.concat(Stream.of(join), Stream.concat(joins(join.left()), joins(join.right())));
            case Relation.Filter filter -> joins(filter.input());
            case Relation.Project project -> joins(project.input());
            case Relation.Aggregate aggregate -> joins(aggregate.input());
            case Relation.Sort sort -> joins(sort.input());
            case Relation.Scan _ -> Stream.empty();
            default -> throw new AssertionError("no query needs " + relation);
        };
    }

    /** Query 15 starts by creating a view, which becomes a WITH query. */
    private static String query(int number) {
        return Sample.resource("/io/trino/tpch/queries/q" + number + ".sql")
                .replaceFirst("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)");
    }

    private static String definition(TpchTable<?> table) {
        String columns = table.getColumns().stream()
                .map(column -> column.getColumnName() + " " + type(column))
                .collect(joining(", "));
        String key = COMPOSITE_KEYS.getOrDefault(
                table.getTableName(), table.getColumns().getFirst().getColumnName());
        return "CREATE TABLE %s (%s, PRIMARY KEY (%s));".formatted(table.getTableName(), columns, key);
    }

    private static String type(TpchColumn<?> column) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> "BIGINT";
            case INTEGER -> "INT";
            case DATE -> "DATE";
            case DOUBLE -> "NUMERIC(15,2)";
            case VARCHAR -> "TEXT";
        };
    }

    private static String insert(TpchTable<?> table) {
        return StreamSupport.stream(table.createGenerator(SCALE, 1, 1).spliterator(), false)
                .map(TpchEntity::toLine)
                .map(line -> "('" + line.substring(0, line.length() - 1).replace("|", "','") + "')")
                .collect(joining(",", "INSERT INTO " + table.getTableName() + " VALUES ", ";"));
    }
}
