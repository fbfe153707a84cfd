package dev.shunt.referee;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;

/** One run: load, write without pause, apply each change while reading, then hold the reads against PostgreSQL. */
final class Match {
    record Settings(
            int rate, int checks, boolean faults, boolean fullRefresh, boolean verify, int settleSeconds, long seed) {}

    /** A read that must equal one of the graph versions from {@code oldest} to {@code newest}. */
    private record Read(String when, Snapshot snapshot, int oldest, int newest) {}

    private record Span(long from, long to) {}

    private static final List<String> CLASSES = List.of("metadata", "backfill", "green");
    private static final int ROLLED_BACK = 4;
    private static final int UNREACHABLE = 5;
    private static final int READ_TIMEOUT_SECONDS = 300;
    private static final double LAG_LIMIT_SECONDS = 10;
    private static final double STALL_LIMIT_SECONDS = 2;

    final Findings findings = new Findings();
    final Map<String, Object> report = new LinkedHashMap<>();

    private final Cluster cluster;
    private final Workload workload;
    private final Settings settings;
    private final Path scratch;
    private final Random random;
    private final List<Graph> versions;
    private final Link reader;
    private final List<Read> reads = new ArrayList<>();
    private final List<Span> totalOutages = new ArrayList<>();

    Match(Cluster cluster, Workload workload, Settings settings, Path scratch) {
        this.cluster = cluster;
        this.workload = workload;
        this.settings = settings;
        this.scratch = scratch;
        random = new Random(settings.seed);
        versions = workload.versions().stream().map(Lane::withMarks).toList();
        reader = new Link(cluster, 1, 1, READ_TIMEOUT_SECONDS);
    }

    void play() throws Exception {
        load();
        long start = System.nanoTime();
        var traffic = new Traffic(cluster, workload, settings.rate, findings);
        var waits = new LinkedHashMap<String, Double>();
        for (int i = 0; i < workload.changes().size(); i++) {
            Thread.sleep(1000L * settings.settleSeconds);
            waits.put(workload.changes().get(i).name(), change(i));
        }
        Thread.sleep(1000L * settings.settleSeconds);
        double seconds = secondsSince(start);
        traffic.finish();
        report.put("time_to_live_s", waits);
        report.put(
                "time_to_live_total_s",
                waits.values().stream().mapToDouble(Double::doubleValue).sum());
        report.put(
                "time_to_live_median_s",
                waits.values().stream()
                        .sorted()
                        .skip(waits.size() / 2)
                        .findFirst()
                        .orElse(0.0));
        report.put(
                "time_to_live_worst_s",
                waits.values().stream().max(Double::compare).orElse(0.0));
        judge(traffic, seconds);
        if (!settings.verify) return;
        int last = versions.size() - 1;
        start = System.nanoTime();
        reads.add(new Read("at the end", read(versions.get(last).statements().keySet()), last, last));
        report.put("read_everything_s", secondsSince(start));
        cluster.down();
        verify(traffic.changesPerTransaction);
    }

    /** The views are created over rows already loaded, so the first build is timed too. */
    private void load() throws Exception {
        Graph first = versions.getFirst();
        Graph tablesOnly = Graph.empty();
        for (String table : first.tables())
            tablesOnly = tablesOnly.with(table, first.statements().get(table));
        apply(tablesOnly.writeTo(scratch.resolve("tables")), List.of());
        long start = System.nanoTime();
        int loaders = Math.min(16, Runtime.getRuntime().availableProcessors());
        Oracle.inParallel(loaders, part -> {
            try (Connection connection = cluster.connect(part, READ_TIMEOUT_SECONDS)) {
                workload.load(connection, part, loaders);
            }
            return null;
        });
        report.put("load_s", secondsSince(start));
        start = System.nanoTime();
        apply(first.writeTo(scratch.resolve("version-0")), List.of());
        report.put("first_build_s", secondsSince(start));
    }

    private double change(int index) throws Exception {
        var change = workload.changes().get(index);
        Graph before = versions.get(index);
        Graph after = versions.get(index + 1);
        Path folder = after.writeTo(scratch.resolve("version-" + (index + 1)));
        var flags = new ArrayList<String>();
        if (change.limits().mayCatchUp()) flags.add("--allow-rebuild");
        if (settings.fullRefresh) flags.add("--full-refresh");
        String plan = settings.fullRefresh ? "full refresh" : judgePlan(change, before, after, folder, flags);

        List<String> affected = after.downstreamOfChangesSince(before);
        var edited = affected.stream()
                .filter(view ->
                        !after.statements().get(view).equals(before.statements().get(view)))
                .toList();
        var watched = new LinkedHashSet<>(
                sample(edited.stream().filter(before::isView).toList(), 3));
        watched.addAll(sample(affected.stream().filter(before::isView).toList(), 3));
        Fault fault = settings.faults
                ? List.of(Fault.values()).get(Math.floorMod(index + settings.seed, Fault.values().length))
                : null;
        Findings.Task strike = fault == null ? () -> {} : fault.prepare(cluster, random);
        int delayMillis = fault == null ? 0 : random.nextInt(300, 1500);

        var during = new ArrayList<Snapshot>();
        var applying = new AtomicBoolean(true);
        Thread watcher = findings.start(() -> {
            for (; settings.checks > 0 && applying.get(); Thread.sleep(50)) during.add(read(watched));
        });
        Thread nemesis = findings.start(() -> {
            Thread.sleep(delayMillis);
            long from = System.nanoTime();
            boolean midway = applying.get();
            strike.run();
            if (fault == Fault.KILL_ALL) totalOutages.add(new Span(from, System.nanoTime()));
            if (fault != null) System.out.printf("  %s struck %s the apply%n", fault, midway ? "during" : "after");
        });
        long start = System.nanoTime();
        apply(folder, flags);
        double seconds = secondsSince(start);
        applying.set(false);
        watcher.join();

        if (!change.limits().mayCatchUp()
                && during.stream().anyMatch(snapshot -> !snapshot.catchingUp().isEmpty())) {
            findings.wrong(change.name() + ": a view was catching up, though no rebuild was allowed");
        }
        int kept = Math.min(settings.checks, during.size());
        for (int i = 1; i <= kept; i++) {
            reads.add(new Read("during " + change.name(), during.get(i * during.size() / kept - 1), index, index + 1));
        }
        if (settings.checks > 0) {
            Snapshot done = read(affected);
            if (!done.catchingUp().isEmpty())
                findings.wrong(change.name() + ": apply ended while views were catching up");
            reads.add(new Read("after " + change.name(), done, index + 1, index + 1));
        }
        nemesis.join();
        System.out.printf("%-44s %7.2f s  %s (naive walk: %d)%n", change.name(), seconds, plan, affected.size());
        return seconds;
    }

    private String judgePlan(Workload.Change change, Graph before, Graph after, Path folder, List<String> flags)
            throws IOException, InterruptedException {
        var arguments = new ArrayList<>(List.of("plan", folder.toString()));
        arguments.addAll(flags);
        JsonObject plan = cluster.json(arguments.toArray(String[]::new));
        int worked = 0;
        int costliest = 0;
        for (JsonElement element : plan.getAsJsonArray("tables")) {
            String name = element.getAsJsonObject().get("name").getAsString();
            int rank = rank(element.getAsJsonObject().get("class").getAsString());
            if (rank > 0 && after.isView(name)) worked++;
            if (before.isView(name) && after.isView(name)) costliest = Math.max(costliest, rank);
        }
        var limits = change.limits();
        if (costliest > rank(limits.costliestClass()) || worked > limits.maxWorked()) {
            findings.shortfall("%s: planned %s on %d views, where %s on %d would do"
                    .formatted(
                            change.name(),
                            CLASSES.get(costliest),
                            worked,
                            limits.costliestClass(),
                            limits.maxWorked()));
        }
        return "%s, %d worked, estimated %.1f s"
                .formatted(
                        CLASSES.get(costliest),
                        worked,
                        plan.get("estimated_seconds").getAsDouble());
    }

    private static int rank(String migrationClass) {
        int rank = CLASSES.indexOf(migrationClass.equals("rebuild") ? "green" : migrationClass);
        if (rank < 0) throw new IllegalArgumentException("unknown class " + migrationClass);
        return rank;
    }

    /** Under faults, a rollback or a lost cluster is allowed, and the same apply is simply run again. */
    private void apply(Path folder, List<String> flags) throws IOException, InterruptedException {
        var arguments = new ArrayList<>(List.of("apply", folder.toString(), "--yes"));
        arguments.addAll(flags);
        for (int tries = 1; ; tries++) {
            Shell.Result result = cluster.run(arguments);
            if (result.exit() == 0) return;
            boolean allowed = settings.faults && (result.exit() == ROLLED_BACK || result.exit() == UNREACHABLE);
            if (!allowed || tries == 10)
                throw new IOException("apply exited " + result.exit() + ": " + result.err() + result.out());
            System.out.println("  apply exited " + result.exit() + "; running it again");
            Thread.sleep(5_000);
        }
    }

    private Snapshot read(Collection<String> tables) throws SQLException {
        for (long start = System.nanoTime(); secondsSince(start) < READ_TIMEOUT_SECONDS; ) {
            Connection connection = reader.tryConnect();
            try {
                if (connection != null) return Snapshot.take(connection, tables);
            } catch (SQLException e) {
                if (!settings.faults) findings.shortfall("a read failed with no fault in force: " + e.getMessage());
                reader.moveOn();
            }
        }
        throw new SQLException("no node answered a read of " + tables + " for " + READ_TIMEOUT_SECONDS + " s");
    }

    private void judge(Traffic traffic, double seconds) {
        var writes = traffic.writes.stream()
                .filter(write -> !inTotalOutage(write.sent(), write.seen()))
                .toList();
        double rate = (double) traffic.writes.size() * traffic.changesPerTransaction / seconds;
        report.put("changes_per_s", Math.round(rate));
        report.put("unknown_outcomes", traffic.unknownOutcomes.size());
        percentiles("ack", writes, write -> write.acked() - write.sent());
        double worstLag = percentiles("lag", writes, write -> write.seen() - write.acked());
        if (worstLag > LAG_LIMIT_SECONDS)
            findings.wrong("an acknowledged write took %.1f s to appear".formatted(worstLag));
        double stall = longestStall(traffic);
        report.put("ingest_stall_s", stall);
        if (stall > (settings.faults ? LAG_LIMIT_SECONDS : STALL_LIMIT_SECONDS)) {
            findings.shortfall("no write was acknowledged for %.1f s".formatted(stall));
        }
        if (rate < (settings.faults ? 0.8 : 0.97) * settings.rate) {
            findings.shortfall("ingest held %.0f of %d changes/s".formatted(rate, settings.rate));
        }
        if (!settings.faults && !traffic.unknownOutcomes.isEmpty()) {
            findings.shortfall("a write failed with no fault in force: " + traffic.unknownOutcomes.peek());
        }
    }

    private double longestStall(Traffic traffic) {
        long[] acks =
                traffic.writes.stream().mapToLong(Traffic.Write::acked).sorted().toArray();
        long longest = 0;
        for (int i = 1; i < acks.length; i++) {
            if (!inTotalOutage(acks[i - 1], acks[i])) longest = Math.max(longest, acks[i] - acks[i - 1]);
        }
        return Math.round(longest / 1e6) / 1e3;
    }

    private boolean inTotalOutage(long from, long to) {
        return totalOutages.stream().anyMatch(outage -> to > outage.from && from < outage.to);
    }

    private double percentiles(String name, List<Traffic.Write> writes, ToLongFunction<Traffic.Write> nanos) {
        double[] sorted = writes.stream()
                .mapToLong(nanos)
                .sorted()
                .mapToDouble(n -> Math.round(n / 1e6) / 1e3)
                .toArray();
        if (sorted.length == 0) return 0;
        report.put(name + "_p50_s", sorted[sorted.length / 2]);
        report.put(name + "_p99_s", sorted[sorted.length * 99 / 100]);
        report.put(name + "_max_s", sorted[sorted.length - 1]);
        return sorted[sorted.length - 1];
    }

    private void verify(int changesPerTransaction) throws Exception {
        long compared = 0;
        int oldestStillLive = 0;
        try (var postgres = new Postgres()) {
            var oracle = new Oracle(postgres, workload, versions.getFirst(), changesPerTransaction);
            for (Read read : reads) {
                if (!oracle.advanceTo(read.snapshot.point())) {
                    findings.wrong("a read " + read.when + " lacked writes that an earlier read had shown");
                    continue;
                }
                var contents = read.snapshot.contents();
                var mismatches = new ArrayList<List<String>>();
                for (int version = Math.max(read.oldest, oldestStillLive); version <= read.newest; version++) {
                    var expected = oracle.evaluate(versions.get(version), contents.keySet());
                    mismatches.add(contents.keySet().stream()
                            .filter(name -> !contents.get(name).equals(expected.get(name)))
                            .map(name -> name + " is " + contents.get(name) + ", not " + expected.get(name))
                            .limit(3)
                            .toList());
                    if (mismatches.getLast().isEmpty()) {
                        oldestStillLive = version;
                        break;
                    }
                }
                if (!mismatches.contains(List.of()))
                    findings.wrong("a read " + read.when + " equals no live definition: " + mismatches);
                compared += contents.size();
            }
        }
        report.put("tables_compared", compared);
    }

    private List<String> sample(List<String> names, int count) {
        var shuffled = new ArrayList<>(names);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(count, shuffled.size()));
    }

    private static double secondsSince(long nanos) {
        return Math.round((System.nanoTime() - nanos) / 1e6) / 1e3;
    }
}
