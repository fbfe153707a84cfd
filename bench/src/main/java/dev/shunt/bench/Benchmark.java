package dev.shunt.bench;

import dev.shunt.algebra.Graph;
import dev.shunt.algebra.SourceFile;
import dev.shunt.bench.measure.DiskWatch;
import dev.shunt.bench.measure.MachineWatch;
import dev.shunt.bench.measure.Observer;
import dev.shunt.bench.measure.ReaderCrowd;
import dev.shunt.bench.measure.SingleReader;
import dev.shunt.bench.measure.SwapReader;
import dev.shunt.bench.measure.TimeSpan;
import dev.shunt.bench.peer.ContentDigests;
import dev.shunt.bench.peer.PeerDatabase;
import dev.shunt.bench.peer.PostgresPeer;
import dev.shunt.bench.peer.Recomputer;
import dev.shunt.bench.report.Cost;
import dev.shunt.bench.report.Report;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.node.NodeFolder;
import dev.shunt.sql.GraphReader;
import dev.shunt.workload.ColumnTotals;
import dev.shunt.workload.KeySlice;
import dev.shunt.workload.Marks;
import dev.shunt.workload.Reads;
import dev.shunt.workload.Routines;
import dev.shunt.workload.TableData;
import dev.shunt.workload.Traffic;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One run: first {@link #measure} on a cluster, and then the peers, when they can have the machine to themselves. */
public final class Benchmark {
    /** Traffic runs unmeasured for {@code settle}, and then for {@code hold} before the first change. */
    public record Settings(
            String workloadName,
            long seed,
            int rate,
            Duration settle,
            Duration hold,
            boolean fullRefresh,
            boolean loaded,
            boolean checkTotals,
            boolean wholeReads,
            ReaderCrowd.Size readers) {}

    private static final Duration PAUSE_AFTER_CHANGE = Duration.ofSeconds(1);

    private final Workload workload;
    private final Settings settings;
    private final ClusterUrl url;
    private final Launcher launcher;
    private final Consumer<String> progress;
    private final Traffic traffic;
    private final FirstLoad firstLoad;
    private final GeneratorTotals totals;
    private final List<Cost> costs = new ArrayList<>();
    private final List<Report.ReadsAfterSwap> readsAfterSwap = new ArrayList<>();

    public Benchmark(Workload workload, Settings settings, ClusterUrl url, Path launcher, Consumer<String> progress) {
        this.workload = workload;
        this.settings = settings;
        this.url = url;
        this.launcher = new Launcher(launcher, url);
        this.progress = progress;
        firstLoad = new FirstLoad(workload, settings.seed, url, launcher);
        totals = new GeneratorTotals(workload, settings.seed);
        traffic = new Traffic(workload, settings.seed, settings.rate);
    }

    /** {@code localNodes} is empty for a cluster that runs elsewhere. */
    public Report measure(List<NodeFolder> localNodes) throws IOException, InterruptedException, SQLException {
        try (var machine = new MachineWatch(localNodes)) {
            Optional<FirstLoad.Loaded> loaded = load();
            Map<TableData, ColumnTotals> expected;
            try (Connection connection = connect(0)) {
                expected = totals.read(connection);
            }
            if (!settings.checkTotals) {
                return run(machine, loaded);
            }
            var wrong = new ArrayList<>(checkTotals(workload.baseTables(), expected, _ -> true));
            Report report = run(machine, loaded);
            traffic.adjust(expected);
            wrong.addAll(checkTotals(workload.lastGraph(), expected, ColumnTotals.Measure::lasting));
            return report.withVerified(expected.size(), wrong);
        }
    }

    private Report run(MachineWatch machine, Optional<FirstLoad.Loaded> loaded)
            throws IOException, InterruptedException, SQLException {
        var setup = new Report.Setup(
                settings.workloadName, workload.rows(), settings.rate, firstLoad.nodesUp(), settings.seed);
        var observer = new Observer();
        progress.accept("Building the views.");
        double buildSeconds = apply("first build", workload.graph(), List.of(), machine.disk());
        progress.accept(String.format(Locale.ROOT, "The views are live after %.2f s.", buildSeconds));
        var load = new Report.Load(
                loaded.map(FirstLoad.Loaded::seconds).orElse(0.0),
                loaded.map(all -> all.rows() / all.seconds()).orElse(0.0),
                buildSeconds,
                machine.disk().fullest());
        try (var readers = new Routines(this::connect)) {
            TimeSpan steady;
            TimeSpan changing;
            MachineWatch.CpuSeconds cpuBefore;
            MachineWatch.CpuSeconds cpuAfter;
            List<Double> changeSeconds;
            try (var crowd = new Routines(this::connect);
                    var writers = new Routines(this::connect)) {
                progress.accept("Writing %,d changes a second.".formatted(settings.rate));
                traffic.start(writers, observer::acknowledged);
                observer.start(readers, workload.reads(), settings.seed);
                observer.crowd().start(crowd, application().lookups(), settings.readers, settings.seed);
                Thread.sleep(settings.settle);
                cpuBefore = machine.cpu();
                long start = System.nanoTime();
                Thread.sleep(settings.hold);
                steady = TimeSpan.since(start);
                cpuAfter = machine.cpu();
                changeSeconds = applyChanges(List.of(writers, readers), machine.disk());
                changing = TimeSpan.since(steady.endNanos());
            }
            long stopped = changing.endNanos();
            traffic.unsentAt(stopped).forEach(due -> observer.unsent(new TimeSpan(due, stopped)));
            observer.awaitAllWrites();
            return new Report(
                    setup,
                    load,
                    workload.changes().stream().map(Workload.Change::name).toList(),
                    List.of(Report.Times.of("Shunt", buildSeconds, changeSeconds)),
                    List.copyOf(costs),
                    List.copyOf(readsAfterSwap),
                    observer.phase(steady, settings.rate),
                    observer.phase(changing, settings.rate),
                    machine.usage(cpuBefore, cpuAfter, steady),
                    readAsApplication(observer.crowd(), steady, changing),
                    observer.answers());
        }
    }

    private Optional<Report.Application> readAsApplication(ReaderCrowd crowd, TimeSpan steady, TimeSpan changing)
            throws SQLException {
        if (!hasReaders()) {
            return Optional.empty();
        }
        progress.accept("Reading with one client.");
        try (Connection connection = connect(0)) {
            return Optional.of(new Report.Application(
                    settings.readers.clients(),
                    crowd.within(steady),
                    crowd.within(changing),
                    crowd.shareWithRows(),
                    List.of(SingleReader.read("Shunt", connection, application(), settings.seed))));
        }
    }

    private boolean hasReaders() {
        return settings.readers.clients() > 0;
    }

    private Reads.Application application() {
        return workload.reads().application();
    }

    private List<SourceFile> withIndexes(List<SourceFile> graph) {
        return !hasReaders()
                ? graph
                : Stream.concat(
                                graph.stream(),
                                Stream.of(new SourceFile(
                                        "application_indexes.sql",
                                        String.join(";\n", application().indexes()))))
                        .toList();
    }

    /** What the cluster holds after {@link #measure}. */
    public ContentDigests contents() {
        progress.accept("Reading every table and view.");
        return ContentDigests.read(this::connect, workload);
    }

    /** Adds a peer's times to the report, and checks the cluster's contents against its answers if they are given. */
    public Report compare(Report report, PeerDatabase peer, Optional<ContentDigests> toVerify) throws SQLException {
        progress.accept("Loading " + peer.name() + ", and timing its walks.");
        var recomputer = new Recomputer(peer, workload);
        Report timed = report.withPeer(recomputer.timeChanges());
        boolean reads = hasReaders() && peer instanceof PostgresPeer;
        if (toVerify.isEmpty() && !reads) {
            return timed;
        }
        progress.accept("Replaying the traffic in " + peer.name() + ", and comparing.");
        recomputer.catchUp(traffic);
        if (reads) {
            recomputer.index(Stream.concat(application().indexes().stream(), application().peerIndexes().stream())
                    .toList());
            try (Connection connection = peer.open(0)) {
                timed = timed.withPeerReads(SingleReader.read(peer.name(), connection, application(), settings.seed));
            }
        }
        if (toVerify.isEmpty()) {
            return timed;
        }
        ContentDigests actual = toVerify.get();
        return timed.withVerified(actual.digests().size(), actual.differencesFrom(ContentDigests.read(peer, workload)));
    }

    private Optional<FirstLoad.Loaded> load() throws IOException, InterruptedException, SQLException {
        if (!settings.loaded) {
            progress.accept("Loading %,d rows.".formatted(workload.rows()));
            return Optional.of(firstLoad.run(KeySlice.WHOLE));
        }
        try (Connection connection = connect(0);
                Statement statement = connection.createStatement();
                ResultSet marks = statement.executeQuery("SELECT * FROM " + Marks.TABLE)) {
            if (marks.next()) {
                throw new IllegalStateException(
                        "An earlier run's traffic has changed the rows in " + url + ". Nothing was changed.");
            }
        }
        return Optional.empty();
    }

    /** The views that take the sums are there only meanwhile, so they cost the measured phases nothing. */
    private List<String> checkTotals(
            List<SourceFile> graph, Map<TableData, ColumnTotals> expected, Predicate<ColumnTotals.Measure> chosen)
            throws IOException, InterruptedException, SQLException {
        progress.accept("Comparing the tables' totals with the generator's.");
        launcher.apply(
                Stream.concat(firstLoad.complete(graph).stream(), totals.views().stream())
                        .toList(),
                List.of());
        try (Connection connection = connect(0)) {
            List<String> wrong = totals.differences(connection, expected, chosen);
            wrong.forEach(progress);
            launcher.apply(firstLoad.complete(graph), List.of());
            return wrong;
        }
    }

    private List<Double> applyChanges(List<Routines> background, DiskWatch disk)
            throws IOException, InterruptedException, SQLException {
        var seconds = new ArrayList<Double>();
        var graphs = new GraphReader();
        Graph live = graphs.read(workload.graph());
        for (Workload.Change change : workload.changes()) {
            background.forEach(Routines::check);
            Graph next = graphs.read(change.graph());
            seconds.add(apply(change.name(), change.graph(), flagsOf(change), disk));
            progress.accept(String.format(Locale.ROOT, "%s is live after %.2f s.", change.name(), seconds.getLast()));
            try (Connection connection = connect(seconds.size())) {
                readsAfterSwap.add(new SwapReader(connection, settings.wholeReads).read(change.name(), live, next));
            }
            live = next;
            Thread.sleep(PAUSE_AFTER_CHANGE);
        }
        return seconds;
    }

    private List<String> flagsOf(Workload.Change change) {
        var flags = new ArrayList<String>();
        if (change.mayCatchUp()) {
            flags.add("--allow-rebuild");
        }
        if (settings.fullRefresh) {
            flags.add("--full-refresh");
        }
        return flags;
    }

    /** Gives the time to live, and notes the estimate and its outcome, unless there was nothing to do. */
    private double apply(String name, List<SourceFile> graph, List<String> flags, DiskWatch disk)
            throws IOException, InterruptedException {
        try (var admin = new AdminClient(url)) {
            long before = admin.status().liveVersion();
            disk.mark();
            double seconds = launcher.apply(withIndexes(firstLoad.complete(graph)), flags);
            Optional<Long> growth = disk.growthSinceMark();
            if (admin.status().liveVersion() != before) {
                costs.add(Cost.of(name, admin.history().migrations().getLast(), growth));
            }
            return seconds;
        }
    }

    private Connection connect(int number) throws SQLException {
        return firstLoad.connect(number);
    }
}
