package dev.shunt.cli;

import dev.shunt.admin.Json;
import dev.shunt.bench.Benchmark;
import dev.shunt.bench.FirstLoad;
import dev.shunt.bench.measure.ReaderCrowd;
import dev.shunt.bench.peer.ContentDigests;
import dev.shunt.bench.peer.DuckDbPeer;
import dev.shunt.bench.peer.PeerDatabase;
import dev.shunt.bench.peer.PostgresPeer;
import dev.shunt.bench.report.Report;
import dev.shunt.bench.report.ReportChart;
import dev.shunt.bench.report.ReportTable;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.common.Installation;
import dev.shunt.client.ClusterUrl;
import dev.shunt.client.LocalLayout;
import dev.shunt.client.ThrowawayCluster;
import dev.shunt.node.NodeFolder;
import dev.shunt.sql.GraphReader;
import dev.shunt.workload.KeySlice;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Load a workload, hold a rate of writes, and time its changes. Exits with 6 if an answer is wrong.")
final class BenchCommand implements Callable<Integer> {
    private record Measured(Report report, Optional<ContentDigests> contents) {}

    @Option(names = "--workload", paramLabel = "FOLDER", description = "As in examples/FORMAT.md.")
    private Path folder = Installation.launcher().resolveSibling("examples/larkspur");

    @Option(names = "--rows", description = "Base rows to load.")
    private long rows = 1_000_000;

    @Option(names = "--rate", description = "Changes a second.")
    private int rate = 5_000;

    @Option(names = "--seed", description = "Repeats an earlier run's rows and traffic. Otherwise they are new.")
    private Long seed;

    @Option(names = "--changes", paramLabel = "COUNT", description = "Apply only this many of the changes.")
    private Integer changes;

    @Option(
            names = "--from",
            paramLabel = "NUMBER",
            description = "Start at this change. Those before it are in the first build.")
    private int from = 1;

    @Option(
            names = "--skip",
            paramLabel = "NUMBER",
            split = ",",
            description = "Leave out changes that no later one builds on.")
    private List<Integer> skipped = new ArrayList<>();

    // Shows the whole cost of a view that is computed on read. Off, as that load shows in the other latencies; no
    // figure for it is recorded. Turn it on when readers scan whole views. No journal entry covers it; see
    // docs/benchmarks.md.
    @Option(
            names = "--whole-reads",
            description = "After each swap, read all of each edited view, and not only 1,000 rows.")
    private boolean wholeReads;

    // Times what an application reads. Off, as its indexes and clients take cores from the changes, whose times then
    // cannot
    // be compared with other runs'. Turn it on to size a cluster that serves reads. See
    // journal/reads-for-applications.md.
    @Option(
            names = "--readers",
            paramLabel = "CLIENTS",
            description = "Add the workload's indexes, and look rows up with so many clients beside the traffic.")
    private int readers;

    @Option(names = "--read-rate", description = "Their lookups a second. With 0, as many as are answered.")
    private int readRate;

    // Times the naive walk, to compare with. Off, as it is slower: change 11 wrote 29,368 rows rather than 291. Turn it
    // on to see what reuse saves, or to try estimates on longer changes. See journal/patches-and-roll-ups.md.
    @Option(names = "--full-refresh", description = "Apply the changes with that flag, which makes them longer.")
    private boolean fullRefresh;

    @Option(names = "--settle", paramLabel = "SECONDS", description = "Traffic before anything is measured.")
    private int settle = 15;

    @Option(names = "--hold", paramLabel = "SECONDS", description = "Steady traffic, measured, before the changes.")
    private int hold = 30;

    @Option(names = "--url", description = "An empty cluster to use, in place of a throwaway one on this machine.")
    private ClusterUrl url;

    @Option(
            names = "--part",
            paramLabel = "K/N",
            description = "Only load this part of the rows, while other machines load theirs. Part 1 makes the tables.")
    private String part;

    @Option(names = "--loaded", description = "All parts have been loaded. Go on from there.")
    private boolean loaded;

    // Checks the base tables' values without a peer. Off, as it scans them all; that time was not measured. Turn it on
    // for sizes beyond --verify. No journal entry covers it; see docs/benchmarks.md.
    @Option(
            names = "--check-totals",
            description = "Before and after the traffic, compare sums over the base tables with the generator's.")
    private boolean checkTotals;

    @Option(names = "--nodes", description = "The throwaway cluster's nodes.")
    private int nodes = 3;

    @Option(names = "--port", description = "Its first node's SQL port.")
    private int port = 16_433;

    @Option(names = "--shards", description = "Its shards, as for up.")
    private Integer shards;

    @Option(names = "--memory", description = "The memory of each of its nodes, as for up.")
    private String memory;

    @Option(names = "--dir", paramLabel = "FOLDER", description = "Where its folder is made.")
    private Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

    // This and --duckdb give a peer's times to compare with, which docs/benchmarks.md lists. Off, as Shunt ships with
    // neither. Turn them on for figures that you publish, as scripts/bench-with-peers does. No journal entry covers
    // them.
    @Option(
            names = "--postgres",
            paramLabel = "JDBC_URL",
            description = "Also time this PostgreSQL server, in a schema that is then dropped.")
    private String postgres;

    @Option(names = "--duckdb", paramLabel = "JAR", description = "Also time DuckDB, whose JDBC driver this is.")
    private Path duckDb;

    @Option(names = "--duckdb-threads", paramLabel = "COUNT", description = "DuckDB's threads.")
    private int duckDbThreads = 8;

    // Finds a wrong value in an updated row, which the counts miss. Off, as it needs --postgres and replays every write
    // there; that time was not measured. Turn it on whenever PostgreSQL can hold the rows. See
    // journal/benchmark-checks.md.
    @Option(names = "--verify", description = "At the end, compare every table and view with PostgreSQL's.")
    private boolean verify;

    @Option(names = "--json", description = "Print one JSON object, and the table to standard error.")
    private boolean json;

    @Option(names = "--chart", paramLabel = "FILE", description = "Draw the times to live as SVG.")
    private Path chart;

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        checkOptions();
        long chosenSeed = seed == null ? ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE) : seed;
        Workload workload = readWorkload(chosenSeed);
        if (part != null) {
            FirstLoad.Loaded done =
                    new FirstLoad(workload, chosenSeed, url, Installation.launcher()).run(KeySlice.parse(part));
            System.out.println(
                    json
                            ? Json.write(done)
                            : String.format(Locale.ROOT, "Loaded %,d rows in %.1f s.", done.rows(), done.seconds()));
            return Exit.DONE;
        }
        var settings = new Benchmark.Settings(
                folder.toRealPath().getFileName().toString(),
                chosenSeed,
                rate,
                Duration.ofSeconds(settle),
                Duration.ofSeconds(hold),
                fullRefresh,
                loaded,
                checkTotals,
                wholeReads,
                new ReaderCrowd.Size(readers, readRate));
        LocalLayout layout = LocalLayout.fresh(nodes, port, Optional.ofNullable(shards));
        var benchmark = new Benchmark(
                workload, settings, url == null ? layout.url() : url, Installation.launcher(), System.err::println);
        // The peers are opened first, so that a mistake in naming them does not cost a whole run.
        try (PeerDatabase postgresPeer = postgres == null ? null : new PostgresPeer(postgres);
                PeerDatabase duckDbPeer = duckDb == null ? null : new DuckDbPeer(duckDb, duckDbThreads)) {
            Measured measured = url == null ? measureLocally(benchmark, layout) : measure(benchmark, List.of());
            Report report = measured.report;
            try {
                if (postgresPeer != null) {
                    report = benchmark.compare(report, postgresPeer, measured.contents);
                }
                if (duckDbPeer != null) {
                    report = benchmark.compare(report, duckDbPeer, Optional.empty());
                }
            } catch (SQLException | RuntimeException peerFailure) {
                System.err.println(ReportTable.of(report));
                throw peerFailure;
            }
            publish(report);
            return report.answers().wrong().isEmpty() ? Exit.DONE : Exit.WRONG_ANSWER;
        }
    }

    private Workload readWorkload(long chosenSeed) throws IOException {
        int made = (int) IntStream.range(1, from)
                .filter(number -> !skipped.contains(number))
                .count();
        Workload workload = Workload.read(folder, rows, chosenSeed, Set.copyOf(skipped))
                .startingAfter(made)
                .firstChanges(changes == null ? Integer.MAX_VALUE : changes);
        if (readers > 0 && workload.reads().application().lookups().isEmpty()) {
            throw new IllegalArgumentException("--readers needs application.lookups in the workload's reads.json");
        }
        // A change that needs a skipped one should fail now, and not after the load.
        var graphs = new GraphReader();
        workload.changes().forEach(change -> graphs.read(change.graph()));
        return workload;
    }

    private void checkOptions() {
        if ((part != null || loaded) && (url == null || seed == null || (part != null && loaded))) {
            throw new IllegalArgumentException("--part and --loaded need --url and --seed, and exclude each other");
        }
        if (readers < 0 || readRate < 0 || (readRate > 0 && readers == 0)) {
            throw new IllegalArgumentException("--readers and --read-rate take 0 or more, and a rate needs readers");
        }
        if (verify && postgres == null) {
            throw new IllegalArgumentException("--verify needs --postgres");
        }
        if (rows < 0 || settle < 0 || hold < 1 || (changes != null && changes < 0)) {
            throw new IllegalArgumentException("--rows, --settle and --changes take 0 or more, and --hold 1 or more");
        }
    }

    private Measured measureLocally(Benchmark benchmark, LocalLayout layout)
            throws IOException, InterruptedException, SQLException {
        Path data = Files.createTempDirectory(Files.createDirectories(scratch), "shunt-bench");
        System.err.println("Starting " + nodes + " nodes in " + data + ".");
        try (var cluster = ThrowawayCluster.start(Installation.launcher(), data, layout, Optional.ofNullable(memory))) {
            return measure(benchmark, cluster.nodes());
        }
    }

    private Measured measure(Benchmark benchmark, List<NodeFolder> localNodes)
            throws IOException, InterruptedException, SQLException {
        Report report = benchmark.measure(localNodes);
        return new Measured(report, verify ? Optional.of(benchmark.contents()) : Optional.empty());
    }

    private void publish(Report report) throws IOException {
        (json ? System.err : System.out).println(ReportTable.of(report));
        if (json) {
            System.out.println(Json.write(report));
        }
        if (chart != null) {
            Files.writeString(chart, ReportChart.of(report));
        }
    }
}
