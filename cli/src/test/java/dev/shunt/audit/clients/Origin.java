package dev.shunt.audit.clients;

import dev.shunt.audit.history.Call;
import dev.shunt.audit.history.Event;
import dev.shunt.audit.history.Recorder;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * A PostgreSQL server that a source follows, beside the rest of the audit. Its transactions are numbered, and some are
 * large. The server itself says what its rows are after each.
 */
final class Origin implements AutoCloseable {
    private static final String TABLES = """
            CREATE TABLE origin_head (one INT PRIMARY KEY, seq INT NOT NULL);
            CREATE TABLE origin_rows (id BIGINT PRIMARY KEY, amount BIGINT NOT NULL);
            """;
    private static final String DIGEST =
            "SELECT count(*) || '/' || sum(amount * (id % 1009)) AS digest FROM origin_rows";

    /** What every version of the graph has, after the rest. */
    static final String GRAPH = TABLES + "CREATE MATERIALIZED VIEW origin_digest AS " + DIGEST + ";\n";

    /** Enough that a change of all of them is applied a part at a time. */
    private static final int ROWS = 500_000;

    private static final String SOURCE = "origin";

    private final Postgres server = Postgres.ofItsOwn();
    private final String url = server.freshUrl();
    private final Connection connection = DriverManager.getConnection(url);
    private final Recorder recorder;
    private final Random random;
    private int seq;

    Origin(Recorder recorder, Random random) throws IOException, SQLException {
        this.recorder = recorder;
        this.random = random;
        // A transaction is not sent before it is flushed, and counts as written once it is acknowledged.
        Postgres.execute(connection, "SET synchronous_commit = on");
        commit(TABLES + "CREATE PUBLICATION everything FOR ALL TABLES; INSERT INTO origin_head VALUES (1, 0);"
                + "INSERT INTO origin_rows SELECT n, n FROM generate_series(1, " + ROWS + ") n");
    }

    /** Returns once the first copy can be read. */
    void declare(Launcher launcher, String graph, Link link) throws IOException {
        Path folder = Files.createDirectory(launcher.folder().resolve("with-source"));
        Files.writeString(folder.resolve("graph.sql"), graph + GRAPH);
        Files.writeString(
                folder.resolve("shunt.toml"), """
                [sources.%s]
                tables = { origin_head = "origin_head", origin_rows = "origin_rows" }
                postgres = { url = "%s", user = "postgres", publication = "everything" }
                """.formatted(SOURCE, url.substring("jdbc:".length(), url.indexOf('?'))));
        Launcher.Running apply = launcher.start("apply", folder.toString(), "--yes");
        var states = new ArrayList<String>();
        String state = "SELECT state FROM shunt.freshness WHERE name = 'origin_digest'";
        if (apply.exit() != 0
                || !Pause.until(
                        120,
                        () -> link.call(() -> states.addAll(link.run(state))).done() && states.contains("fresh"))) {
            throw new IllegalStateException("The source did not start: " + apply.output());
        }
    }

    void write() {
        long first = random.nextInt(ROWS);
        if (random.nextInt(150) == 0) {
            commit("UPDATE origin_rows SET amount = amount + 1");
        } else {
            commit(("DELETE FROM origin_rows WHERE id BETWEEN %d AND %d; INSERT INTO origin_rows SELECT n, %d"
                            + " FROM generate_series(%d, %d) n ON CONFLICT (id) DO UPDATE SET amount = origin_rows.amount + 1")
                    .formatted(first, first + random.nextInt(50), seq, first + 20, first + 20 + random.nextInt(50)));
        }
        Pause.millis(random.nextInt(200));
    }

    /** It must not show, whether or not it succeeds. */
    static void sometimesReset(Launcher launcher, Random random) {
        Pause.millis(random.nextInt(10_000));
        if (random.nextInt(8) == 0) {
            var _ = launcher.start("reset-source", SOURCE).exit();
        }
    }

    /** Gives whether it found the origin's newest transaction. */
    boolean read(Link link, boolean last) {
        var answer = new ArrayList<String>();
        Call call = link.call(() -> {
            answer.addAll(link.run(
                    "SELECT state, (lag_seconds * 1000000)::bigint FROM shunt.freshness WHERE name = 'origin_digest'"));
            answer.addAll(
                    link.run("SELECT seq, v.digest, t.digest FROM origin_head, origin_digest v, (" + DIGEST + ") t"));
        });
        String[] values = call.done() ? String.join("|", answer).split("\\|", -1) : new String[] {"", "0", "0"};
        int seen = Integer.parseInt(values[2]);
        List<String> digests = List.of(values).subList(3, values.length);
        recorder.add(new Event.SourceRead(call, values[0], Long.parseLong(values[1]), seen, digests, last));
        Pause.millis(1000);
        return last && seen == seq;
    }

    @Override
    public void close() {
        server.close();
    }

    private void commit(String changes) {
        try {
            Postgres.execute(connection, "BEGIN; %s; UPDATE origin_head SET seq = %d".formatted(changes, ++seq));
            String digest = Postgres.query(connection, DIGEST).getFirst().getFirst();
            Postgres.execute(connection, "COMMIT");
            recorder.add(new Event.OriginWrite(seq, recorder.now(), digest));
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
