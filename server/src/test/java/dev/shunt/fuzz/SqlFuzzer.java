package dev.shunt.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.pgwire.ServerRig;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Refusal;
import dev.shunt.query.operator.Cursors;
import dev.shunt.security.Login;
import dev.shunt.session.Arguments;
import dev.shunt.session.Client;
import dev.shunt.session.FakeDatabase;
import dev.shunt.session.Prepared;
import dev.shunt.session.Result;
import dev.shunt.session.Session;
import dev.shunt.session.Sessions;
import dev.shunt.session.Settings;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Takes any text for SQL: definitions are planned, and statements are run on a few rows. Only errors that are meant for
 * the user may come of it, and {@code statement_timeout} must be able to stop it.
 */
public final class SqlFuzzer implements Client {
    private static final String ROWS = """
            INSERT INTO item VALUES (1, 'one', 1), (2, NULL, -2); INSERT INTO pair VALUES (1, 'n', 'b');
            INSERT INTO every VALUES (1, true, 2, 3, 4.5, 6.78, 9e9, 'body', 'code', '2024-02-29', '2024-01-01 01:02:03', '1 day')
            """;
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, false, Optional.empty());

    private SqlFuzzer() {}

    public static void fuzzerTestOneInput(byte[] input) {
        String sql = new String(input, UTF_8).replace('\0', ' ');
        try {
            if (sql.startsWith("CREATE") && !sql.startsWith("CREATE USER")) {
                var files = List.of(new SourceFile("tables.sql", ServerRig.TABLES), new SourceFile("more.sql", sql));
                new Planner().plan(GraphVersion.EMPTY, files, OPTIONS, 1);
            } else {
                run(sql);
            }
        } catch (SqlException error) {
            if (error.state() == SqlState.INTERNAL_ERROR) {
                throw error;
            }
        } catch (Refusal _) {
            // The planner has given its reason.
        }
    }

    static List<byte[]> seeds() {
        return linesOf("server/src/test/resources/fuzz/statements.sql")
                .flatMap(line -> line.startsWith("SELECT") || line.startsWith("WITH")
                        ? Stream.of(line, "CREATE MATERIALIZED VIEW v AS " + line)
                        : Stream.of(line))
                .map(sql -> sql.getBytes(UTF_8))
                .toList();
    }

    @Override
    public long timesTold() {
        return 0;
    }

    @Override
    public void warn(SqlState state, String message) {}

    @Override
    public InputStream requestCopyData(int columnCount) {
        return new ByteArrayInputStream("3\tthree\t3\n".getBytes(UTF_8));
    }

    @Override
    public RowCursor requestBinaryRows(List<Type> types) {
        return Cursors.values(List.of());
    }

    @Override
    public void deallocate(Optional<String> name) {}

    private static void run(String sql) {
        var settings = new Settings("shunt", Map.of("statement_timeout", "1s"));
        try (Session session =
                new Sessions(new FakeDatabase(ServerRig.TABLES)).open(new SqlFuzzer(), new Login.Trusted(), settings)) {
            for (String script : List.of(ROWS, sql)) {
                for (Prepared statement : Prepared.parse(script, List.of(), _ -> {}, _ -> {})) {
                    drain(session.execute(statement, Arguments.none(), false));
                }
                session.endBatch();
            }
        }
    }

    private static void drain(Result result) {
        switch (result) {
            case Result.Rows rows -> format(rows.rows());
            case Result.CopyOut copy -> format(copy.rows());
            case Result.Done _, Result.Written _, Result.Empty _ -> {}
        }
    }

    private static void format(RowCursor rows) {
        try (rows) {
            for (Object[] row = rows.next(); row != null; row = rows.next()) {
                Stream.of(row).filter(Objects::nonNull).forEach(ValueText::format);
            }
        }
    }

    private static Stream<String> linesOf(String file) {
        try {
            return Files.readAllLines(Path.of(file)).stream();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
