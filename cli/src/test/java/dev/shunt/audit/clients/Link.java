package dev.shunt.audit.clients;

import dev.shunt.audit.history.Call;
import dev.shunt.audit.history.Call.Outcome;
import dev.shunt.audit.history.Recorder;
import dev.shunt.audit.model.Answer;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.PGConnection;

/** One client's connection to one node, made again when it breaks. It times calls and sorts their outcomes. */
final class Link implements AutoCloseable {
    /** Longer than any freeze, so that what a node answers on waking is recorded too. */
    private static final int TIMEOUT_SECONDS = 100;

    /** An answer with one of these warnings is judged as if it had none. */
    private static final Pattern EXCUSES_NOTHING = Pattern.compile(
            "may lack its origin's latest changes|^FLUSH does not wait for|^all tables and views are catching up");

    private static final Pattern NAMED_POINT = Pattern.compile("catching up.* commit point (\\d+)");
    private static final AtomicInteger CONNECTIONS = new AtomicInteger();

    private final Target target;
    private final int node;
    private final Recorder recorder;
    private Connection connection;
    private int number;
    private boolean committing;
    private OptionalLong stoppedAt = OptionalLong.empty();

    interface Work {
        void run() throws SQLException;
    }

    Link(Target target, int node, Recorder recorder) {
        this.target = target;
        this.node = node;
        this.recorder = recorder;
    }

    Recorder recorder() {
        return recorder;
    }

    Call call(Work work) {
        long start = recorder.now();
        committing = false;
        try {
            if (connection == null) {
                number = CONNECTIONS.incrementAndGet();
                connection = target.connect(node, TIMEOUT_SECONDS);
                start = recorder.now();
            }
            work.run();
            return new Call(node, number, start, recorder.now(), Outcome.DONE, "", "");
        } catch (SQLException error) {
            String state = Objects.requireNonNullElse(error.getSQLState(), "");
            Outcome outcome =
                    committing && (state.equals("40003") || state.startsWith("08")) ? Outcome.UNKNOWN : Outcome.FAILED;
            var call = new Call(node, number, start, recorder.now(), outcome, state, error.getMessage());
            recover();
            return call;
        }
    }

    /** Runs the statement after which an error may leave the outcome unknown. */
    List<String> commit(String sql) throws SQLException {
        committing = true;
        return run(sql);
    }

    /** Gives the rows of the first statement, if it has any. */
    List<String> run(String sql) throws SQLException {
        var rows = new ArrayList<String>();
        try (Statement statement = connection.createStatement()) {
            if (statement.execute(sql)) {
                ResultSet result = statement.getResultSet();
                var values = new Object[result.getMetaData().getColumnCount()];
                while (result.next()) {
                    for (int i = 0; i < values.length; i++) {
                        values[i] = result.getString(i + 1);
                    }
                    rows.add(Answer.row(values));
                }
            }
            stoppedAt = namedPoint(statement.getWarnings());
        }
        return rows;
    }

    /** The commit point in the last statement's warning that a view is catching up. */
    OptionalLong stoppedAt() {
        return stoppedAt;
    }

    private static OptionalLong namedPoint(SQLWarning first) throws SQLException {
        var points = new HashSet<Long>();
        for (SQLWarning warning = first; warning != null; warning = warning.getNextWarning()) {
            if (EXCUSES_NOTHING.matcher(warning.getMessage()).find()) {
                continue;
            }
            Matcher named = NAMED_POINT.matcher(warning.getMessage());
            if (!"01U01".equals(warning.getSQLState()) || !named.find()) {
                throw warning;
            }
            points.add(Long.valueOf(named.group(1)));
        }
        if (points.size() > 1) {
            throw first;
        }
        return points.stream().mapToLong(Long::longValue).findAny();
    }

    void copy(String sql, String lines) throws SQLException {
        try {
            connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(lines));
            recorder.endOfACopy();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (SQLException e) {
            // The driver may still hold the connection for the COPY, and would wait for ever to roll back.
            close();
            throw e;
        }
    }

    private void recover() {
        try {
            if (connection != null) {
                run("ROLLBACK");
            }
        } catch (SQLException _) {
            close();
        }
        Pause.millis(connection == null ? 200 : 20);
    }

    @Override
    public void close() {
        try {
            if (connection != null) {
                connection.close();
            }
        } catch (SQLException _) {
            // It is broken already.
        }
        connection = null;
    }
}
