package dev.shunt.bench;

import dev.shunt.algebra.SourceFile;
import dev.shunt.bench.measure.DiskWatch;
import dev.shunt.bench.measure.MachineWatch;
import dev.shunt.bench.measure.Observer;
import dev.shunt.bench.measure.Window;
import dev.shunt.bench.peer.Contents;
import dev.shunt.bench.peer.Peer;
import dev.shunt.bench.peer.Recomputer;
import dev.shunt.bench.report.Cost;
import dev.shunt.bench.report.Report;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.node.NodeFolder;
import dev.shunt.workload.Loader;
import dev.shunt.workload.Marks;
import dev.shunt.workload.Routines;
import dev.shunt.workload.Traffic;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;

/** One run: first {@link #measure} on a cluster, and then the peers, when they can have the machine to themselves. */
public final class Benchmark {
    /** Traffic runs unmeasured for {@code settle}, and then for {@code hold} before the first change. */
    public record Settings(
            String workloadName, long seed, int rate, Duration settle, Duration hold, boolean fullRefresh) {}

    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration PAUSE_AFTER_CHANGE = Duration.ofSeconds(1);
    private static final int MOST_LOADERS = 16;

    private final Workload workload;
    private final Settings settings;
    private final ClusterUrl url;
    private final Launcher launcher;
    private final Consumer<String> progress;
    private final Traffic traffic;
    private final List<Cost> costs = new ArrayList<>();

    public Benchmark(Workload workload, Settings settings, ClusterUrl url, Path launcher, Consumer<String> progress) {
        this.workload = workload;
        this.settings = settings;
        this.url = url;
        this.launcher = new Launcher(launcher, url);
        this.progress = progress;
        traffic = new Traffic(workload, settings.seed, settings.rate);
    }

    /** {@code localNodes} is empty for a cluster that runs elsewhere. */
    public Report measure(List<NodeFolder> localNodes) throws IOException, InterruptedException, SQLException {
        var setup = new Report.Setup(
                settings.workloadName, workload.rows(), settings.rate, nodesOfEmptyCluster(), settings.seed);
        var observer = new Observer();
        try (var machine = new MachineWatch(localNodes);
                var readers = new Routines(this::connect)) {
            Report.Load load = load(machine.disk());
            Window steady;
            Window changing;
            MachineWatch.CpuSeconds cpuBefore;
            MachineWatch.CpuSeconds cpuAfter;
            Report.Times times;
            try (var writers = new Routines(this::connect)) {
                progress.accept("Writing %,d changes a second.".formatted(settings.rate));
                traffic.start(writers, observer::acknowledged);
                observer.start(readers, workload.reads(), settings.seed);
                Thread.sleep(settings.settle);
                cpuBefore = machine.cpu();
                long start = System.nanoTime();
                Thread.sleep(settings.hold);
                steady = Window.since(start);
                cpuAfter = machine.cpu();
                times = applyChanges(List.of(writers, readers), machine.disk());
                changing = Window.since(steady.endNanos());
            }
            observer.awaitAllWrites();
            return new Report(
                    setup,
                    load,
                    workload.changes().stream().map(Workload.Change::name).toList(),
                    List.of(times),
                    List.copyOf(costs),
                    observer.phase(steady),
                    observer.phase(changing),
                    machine.usage(cpuBefore, cpuAfter, steady),
                    observer.answers());
        }
    }

    /** What the cluster holds after {@link #measure}. */
    public Contents contents() {
        progress.accept("Reading every table and view.");
        return Contents.read(this::connect, workload);
    }

    /** Adds a peer's times to the report, and checks the cluster's contents against its answers if they are given. */
    public Report compare(Report report, Peer peer, Optional<Contents> toVerify) throws SQLException {
        progress.accept("Loading " + peer.name() + ", and timing its walks.");
        var recomputer = new Recomputer(peer, workload);
        Report timed = report.withPeer(recomputer.timeChanges());
        if (toVerify.isEmpty()) {
            return timed;
        }
        progress.accept("Replaying the traffic in " + peer.name() + ", and comparing.");
        recomputer.catchUp(traffic);
        Contents actual = toVerify.get();
        return timed.withVerified(actual.digests().size(), actual.differencesFrom(Contents.read(peer, workload)));
    }

    private int nodesOfEmptyCluster() {
        try (var admin = new AdminClient(url)) {
            var status = admin.status();
            if (status.tables() + status.views() > 0) {
                throw new IllegalStateException(
                        "The benchmark needs an empty cluster, but " + url + " has tables. Nothing was changed.");
            }
            return (int) status.nodes().stream().filter(node -> node.up()).count();
        }
    }

    private Report.Load load(DiskWatch disk) throws IOException, InterruptedException, SQLException {
        progress.accept("Loading %,d rows.".formatted(workload.rows()));
        launcher.apply(Marks.addTo(workload.baseTables(), workload), List.of());
        long start = System.nanoTime();
        int loaders = Math.min(MOST_LOADERS, Runtime.getRuntime().availableProcessors());
        Loader.load(this::connect, workload.tables(), loaders, Loader::copy);
        try (Connection connection = connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("FLUSH");
        }
        double seconds = Window.since(start).seconds();
        progress.accept("Building the views.");
        return new Report.Load(
                seconds, workload.rows() / seconds, apply("first build", workload.graph(), List.of(), disk));
    }

    private Report.Times applyChanges(List<Routines> background, DiskWatch disk)
            throws IOException, InterruptedException {
        var seconds = new ArrayList<Double>();
        for (Workload.Change change : workload.changes()) {
            background.forEach(Routines::check);
            seconds.add(apply(change.name(), change.graph(), flagsOf(change), disk));
            progress.accept(String.format(Locale.ROOT, "%s is live after %.2f s.", change.name(), seconds.getLast()));
            Thread.sleep(PAUSE_AFTER_CHANGE);
        }
        return Report.Times.of("Shunt", seconds);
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
            double seconds = launcher.apply(Marks.addTo(graph, workload), flags);
            Optional<Long> growth = disk.growthSinceMark();
            if (admin.status().liveVersion() != before) {
                costs.add(Cost.of(name, admin.history().migrations().getLast(), growth));
            }
            return seconds;
        }
    }

    private Connection connect(int number) throws SQLException {
        return url.connect(number % url.addresses().size(), LOGIN_TIMEOUT);
    }
}
