package dev.shunt.bench;

import dev.shunt.admin.StatusApi.Status;
import dev.shunt.algebra.SourceFile;
import dev.shunt.bench.measure.TimeSpan;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.client.Dialler;
import dev.shunt.workload.ColumnTotals;
import dev.shunt.workload.ConnectionSource;
import dev.shunt.workload.KeySlice;
import dev.shunt.workload.Loader;
import dev.shunt.workload.Marks;
import dev.shunt.workload.TableData;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Puts a workload's first rows into an empty cluster: all of them, or one part while other machines load theirs. */
public record FirstLoad(Workload workload, long seed, ClusterUrl url, Path launcher) {
    /** The seconds run until the rows can be read. */
    public record Loaded(long rows, double seconds) {}

    private static final Duration SLOW_LOGIN = Duration.ofSeconds(2);
    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration WAIT_FOR_TABLES = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final int MOST_LOADERS = 16;

    /** A COPY makes a file for each node, which should be worth its flush. */
    private static final int PIECE_ROWS_PER_NODE = 10_000;

    /** A much larger COPY is not acknowledged until it can be read, which would leave its connection idle. */
    private static final int MOST_PIECE_ROWS = 190_000;

    /** The first part makes the tables, and the others wait for them. */
    public Loaded run(KeySlice part) throws IOException, InterruptedException, SQLException {
        if (part.number() == 1) {
            makeTables();
        } else {
            awaitTables();
        }
        int pieceRows = Math.clamp((long) PIECE_ROWS_PER_NODE * nodesUp(), Loader.ROWS_PER_PIECE, MOST_PIECE_ROWS);
        int loaders = Math.min(MOST_LOADERS, Runtime.getRuntime().availableProcessors());
        ConnectionSource spread = number -> connect((part.number() - 1) * loaders + number);
        long start = System.nanoTime();
        Map<TableData, ColumnTotals> totals =
                Loader.load(spread, workload.tables(), part, pieceRows, loaders, Loader::copy);
        try (Connection connection = spread.open(0)) {
            new GeneratorTotals(workload, seed).save(connection, part, totals);
        }
        return new Loaded(
                totals.values().stream().mapToLong(ColumnTotals::rows).sum(),
                TimeSpan.since(start).seconds());
    }

    int nodesUp() {
        return (int) status().nodes().stream().filter(node -> node.up()).count();
    }

    /** Adds what the benchmark itself needs. */
    List<SourceFile> complete(List<SourceFile> graph) {
        return Stream.concat(Marks.addTo(graph, workload).stream(), Stream.of(GeneratorTotals.TABLE))
                .toList();
    }

    Connection connect(int number) throws SQLException {
        return Dialler.connect(url, number % url.addresses().size(), SLOW_LOGIN, LOGIN_TIMEOUT)
                .connection();
    }

    private void makeTables() throws IOException, InterruptedException {
        Status status = status();
        if (status.tables() + status.views() > 0) {
            throw new IllegalStateException(
                    "The benchmark needs an empty cluster, but " + url + " has tables. Nothing was changed.");
        }
        new Launcher(launcher, url).apply(complete(workload.baseTables()), List.of());
    }

    private void awaitTables() throws InterruptedException {
        long deadline = System.nanoTime() + WAIT_FOR_TABLES.toNanos();
        while (status().tables() == 0 || status().migration().isPresent()) {
            if (System.nanoTime() - deadline > 0) {
                throw new IllegalStateException("Part 1 has not made the tables. Start it too.");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private Status status() {
        try (var admin = new AdminClient(url)) {
            return admin.status();
        }
    }
}
