package dev.shunt.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.StatusApi;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Budget;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Larkspur's change 13 as a rebuild, under writes: it is cancelled on the way, and then run again and its coordinator
 * killed on the way. Every frozen read, and the reads that follow each end, must equal PostgreSQL's.
 */
class RebuildIT {
    private static final Pattern NAMED_POINT = Pattern.compile("is catching up.* commit point (\\d+)");

    /** The change is given so small a share of the cluster that it takes at least this long, and can be met halfway. */
    private static final double STRETCHED_SECONDS = 6;

    /** A view's rows, which claim to be those of one definition after that many transactions. */
    private record Claim(String view, int written, boolean changed, List<String> rows) {}

    private final long seed = Long.getLong("seed", System.nanoTime());
    private final List<Claim> claims = new ArrayList<>();
    private TaxLedger ledger;
    private AdminClient admin;
    private Connection reader;

    /** The commit point before the first transaction, each of which then moves it by one. */
    private long loaded;

    private volatile boolean writing = true;

    @Test
    @Timeout(600)
    void readsAreRightThroughACancelAndACrash(@TempDir Path folder) throws Exception {
        ledger = new TaxLedger(seed);
        try (ExecutorService threads = Executors.newCachedThreadPool();
                Connection postgres = Postgres.shared().freshDatabase()) {
            Future<?> oracle = threads.submit(() -> {
                ledger.setUpIn(postgres);
                return null;
            });
            try (var cluster = LocalCluster.start(folder, 3, "--shards", "3", "--memory", "2g");
                    var client = new AdminClient(ClusterUrl.parse(cluster.url()))) {
                admin = client;
                play(cluster, threads);
            }
            oracle.get();
            compareWith(postgres);
        }
    }

    private void play(LocalCluster cluster, ExecutorService threads) throws Exception {
        int victim = admin.status().coordinator();
        try (Connection writer = cluster.connect((victim + 1) % 3);
                Connection connection = cluster.connect((victim + 2) % 3)) {
            reader = connection;
            admin.follow(begin(request(ledger.tables(), 1)), _ -> {});
            ledger.load(writer);
            admin.follow(begin(request(ledger.graph(false), 1)), _ -> {});
            loaded = admin.status().committedPoint();
            Future<?> writes = threads.submit(() -> write(writer));
            try {
                MigrationReport first = freeze();
                Future<MigrationReport> cancelled = threads.submit(() -> admin.cancel(first.id()));
                assertThat(readUntil(cancelled, false).phase()).isEqualTo(Phase.ROLLED_BACK);

                MigrationReport second = freeze();
                cluster.signal("KILL", victim);
                assertThat(readUntil(threads.submit(() -> admin.follow(second, _ -> {})), true)
                                .phase())
                        .isEqualTo(Phase.DONE);
            } finally {
                writing = false;
            }
            writes.get();
            assertThat(admin.status().committedPoint()).isEqualTo(loaded + ledger.transactionCount());
        }
    }

    /** Starts the change, and returns about halfway, once reads and the status say that its views have stopped. */
    private MigrationReport freeze() throws SQLException, InterruptedException {
        MigrationReport begun = begin(stretchedChange());
        assertThat(begun.tables())
                .anyMatch(table ->
                        table.name().equals("tax_ledger_monthly") && table.changeClass() == ChangeClass.REBUILD);
        Optional<StatusApi.CatchingUp> said = Optional.empty();
        while (said.isEmpty()
                || said.get().secondsLeft() > 0.6 * begun.estimate().seconds()) {
            read(false);
            Thread.sleep(50);
            StatusApi.Status status = admin.status();
            assertThat(status.migration()).isPresent();
            said = status.catchingUp();
        }
        assertThat(said.get().views()).containsExactlyInAnyOrderElementsOf(TaxLedger.REBUILT);
        assertThatThrownBy(() -> Postgres.execute(reader, "SELECT 1 FROM journal_lines, " + TaxLedger.FRESH))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        refusal -> assertThat(refusal.getSQLState()).isEqualTo("55000"));
        assertThat(rows(reader, "journal_lines").point).contains(said.get().point());
        return begun;
    }

    private MigrationApi.PlanRequest stretchedChange() {
        return DoubleStream.iterate(0.1, share -> share / 2)
                .limit(12)
                .mapToObj(share -> request(ledger.graph(true), share))
                .filter(change -> admin.plan(change).estimatedSeconds() >= STRETCHED_SECONDS)
                .findFirst()
                .orElseThrow(() -> new AssertionError("No share makes the change last"));
    }

    /** Of the fresh reads on the way only the first and last are kept, as PostgreSQL takes a while over each. */
    private MigrationReport readUntil(Future<MigrationReport> end, boolean changed) throws Exception {
        var fresh = new ArrayList<List<Claim>>();
        while (!end.isDone()) {
            read(changed).ifPresent(fresh::add);
            Thread.sleep(50);
        }
        assertThat(fresh).as("reads while the views stood still").isNotEmpty();
        claims.addAll(fresh.getFirst());
        List<Claim> after = read(changed).orElseThrow();
        assertThat(after).as("views that are fresh at the end").hasSize(TaxLedger.REBUILT.size() + 1);
        claims.addAll(after);
        claims.addAll(fresh.getLast());
        return end.get();
    }

    /** Keeps what the frozen views claim, and gives what the fresh ones do, or nothing if a failover took the point. */
    private Optional<List<Claim>> read(boolean changed) throws SQLException {
        Postgres.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        try {
            int written = Integer.parseInt(Postgres.query(reader, "SELECT count(*) FROM marks")
                    .getFirst()
                    .getFirst());
            Rows neighbour = rows(reader, TaxLedger.FRESH);
            assertThat(neighbour.point).isEmpty();
            var fresh = new ArrayList<>(List.of(new Claim(TaxLedger.FRESH, written, changed, neighbour.lines)));
            for (String view : TaxLedger.REBUILT) {
                Rows rows = rows(reader, view);
                rows.point.ifPresentOrElse(
                        point -> claims.add(new Claim(view, (int) (point - loaded), false, rows.lines)),
                        () -> fresh.add(new Claim(view, written, changed, rows.lines)));
            }
            return Optional.of(fresh);
        } catch (SQLException lost) {
            assertThat(lost.getSQLState()).as("%s", lost).isEqualTo("40001");
            return Optional.empty();
        } finally {
            Postgres.execute(reader, "ROLLBACK");
        }
    }

    private void compareWith(Connection postgres) throws SQLException {
        claims.sort(Comparator.comparingInt(Claim::written).thenComparing(Claim::changed));
        Map<String, List<String>> expected = new HashMap<>();
        Claim previous = null;
        for (Claim claim : claims) {
            if (previous == null || previous.written != claim.written || previous.changed != claim.changed) {
                ledger.evaluateIn(postgres, claim.written, claim.changed);
                expected.clear();
            }
            if (!expected.containsKey(claim.view)) {
                expected.put(claim.view, rows(postgres, claim.view).lines);
            }
            assertThat(claim.rows)
                    .as("%s after %d transactions of seed %d", claim.view, claim.written, seed)
                    .isEqualTo(expected.get(claim.view));
            previous = claim;
        }
    }

    private static MigrationApi.PlanRequest request(List<SourceFile> graph, double cpuShare) {
        var budget = new Budget(Optional.empty(), Optional.empty(), Optional.empty(), Optional.of(cpuShare));
        return new MigrationApi.PlanRequest(graph, new PlanOptions(false, true, false, Optional.of(budget)));
    }

    private MigrationReport begin(MigrationApi.PlanRequest plan) {
        return admin.apply(MigrationApi.ApplyRequest.of(
                        plan, UUID.randomUUID().toString(), System.getProperty("user.name")))
                .migration()
                .orElseThrow();
    }

    private Void write(Connection connection) throws SQLException, InterruptedException {
        while (writing) {
            Postgres.execute(connection, ledger.nextTransaction());
            Thread.sleep(20);
        }
        return null;
    }

    /** {@code point} is the one that a warning named. */
    private record Rows(List<String> lines, Optional<Long> point) {}

    private static Rows rows(Connection connection, String view) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT * FROM " + view)) {
            var lines = new ArrayList<String>();
            while (result.next()) {
                var line = new StringBuilder();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    line.append(result.getString(column)).append('|');
                }
                lines.add(line.toString());
            }
            lines.sort(Comparator.naturalOrder());
            return new Rows(lines, Optional.ofNullable(statement.getWarnings()).map(RebuildIT::namedPoint));
        }
    }

    private static long namedPoint(SQLWarning warning) {
        assertThat(warning.getSQLState()).isEqualTo("01U01");
        Matcher named = NAMED_POINT.matcher(warning.getMessage());
        assertThat(named.find()).as(warning.getMessage()).isTrue();
        return Long.parseLong(named.group(1));
    }
}
