package dev.shunt.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.testing.MemorySnapshot;
import dev.shunt.testing.Postgres;
import dev.shunt.value.Type;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/** The same tables and rows in PostgreSQL and in memory. */
record Sample(Connection postgres, MemorySnapshot memory) implements AutoCloseable {
    static Sample small() throws SQLException {
        return of(resource("tables.sql"), resource("rows.sql"));
    }

    static Sample of(String tables, String inserts) throws SQLException {
        Connection postgres = Postgres.shared().freshDatabase();
        Postgres.execute(postgres, tables + inserts);
        var memory = new MemorySnapshot();
        for (TableDefinition table : new GraphReader()
                .read(List.of(new SourceFile("tables.sql", tables)))
                .tables()) {
            memory.putText(table, Postgres.query(postgres, everyRowOf(table.name())));
        }
        return new Sample(postgres, memory);
    }

    static String everyRowOf(String table) {
        return "TABLE \"" + table.replace(".", "\".\"") + "\"";
    }

    static String resource(String name) {
        try (InputStream stream = Sample.class.getResourceAsStream(name)) {
            return new String(stream.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Stream<String> statements(String resource) {
        return resource(resource).lines().filter(line -> !line.startsWith("--"));
    }

    BoundStatement bind(String sql, Type... parameterTypes) {
        return StatementBinder.bind(sql, memory.catalog(), List.of(parameterTypes));
    }

    BoundStatement.Query query(String sql) {
        return (BoundStatement.Query) bind(sql);
    }

    void assertSameRows(String sql, boolean ordered) throws SQLException {
        List<List<String>> expected = Postgres.query(postgres, sql);
        var rows = assertThat(memory.query(query(sql).rows())).as(sql);
        if (ordered) {
            rows.isEqualTo(expected);
        } else {
            rows.containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    void assertSameColumns(String sql) throws SQLException {
        try (var statement = postgres.createStatement();
                var result = statement.executeQuery(sql)) {
            var expected = result.getMetaData();
            List<Field> fields = query(sql).fields();
            assertThat(fields).as(sql).hasSize(expected.getColumnCount());
            for (int column = 1; column <= fields.size(); column++) {
                Field field = fields.get(column - 1);
                String type = Postgres.query(postgres, "SELECT '" + expected.getColumnTypeName(column) + "'::regtype")
                        .getFirst()
                        .getFirst();
                assertThat(field.name() + " " + field.type().unconstrained().sqlName())
                        .as("column %d of %s", column, sql)
                        .isEqualTo(expected.getColumnLabel(column) + " " + type);
            }
        }
    }

    @Override
    public void close() throws SQLException {
        postgres.close();
    }
}
