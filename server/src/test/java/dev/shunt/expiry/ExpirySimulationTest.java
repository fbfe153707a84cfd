package dev.shunt.expiry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.ClusterTime;
import dev.shunt.admin.HeldRows;
import dev.shunt.database.Database;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.protocol.WritePart;
import dev.shunt.query.scan.ShardRead;
import dev.shunt.session.FakeDatabase;
import dev.shunt.session.write.RowEncoder;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.ZonedTimestamp;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Three nodes take turns at expiry, and those that were deposed go on. Commits and answers get lost, nodes restart, the clocks jump, the period
 * changes, and writers get in between a read and its commit. {@code -Dexpiry.seeds=N} runs more.
 */
class ExpirySimulationTest {
    private static final long START = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
    private static final int KEYS = 150;
    private static final int KINDS = 4;

    private record Event(long millis, long kind, long amount) {}

    /** It has a monotonic clock of its own. */
    private final class Node {
        final long origin = random.nextInt();
        final ElapsedTime elapsed = new ElapsedTime(() -> now + origin, now + skew);
        Expirer expirer = newTerm();

        Expirer newTerm() {
            return new Expirer(
                    unreliable(),
                    log,
                    new FrontierHolds(log),
                    elapsed,
                    () -> Optional.of(new ClusterTime(Instant.ofEpochMilli(now + skew), true)),
                    _ -> CompletableFuture.completedFuture(HeldRows.NONE));
        }
    }

    private final FakeDatabase database = new FakeDatabase("");
    private final ExpiryLog log = new ExpiryLog(database::sourceOffsets);
    private final List<Node> nodes = new ArrayList<>();

    /** The rows that the table should have, and the sums of those that have left it by expiry. */
    private final Map<Long, Event> stored = new HashMap<>();

    private final long[] expiredCounts = new long[KINDS];
    private final long[] expiredAmounts = new long[KINDS];
    private Random random;
    private long now = START;
    private long skew;
    private long version;
    private int periodSeconds;
    private boolean hasFaults;
    private boolean isInCommit;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("expiry.seeds", 30));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noRowGoesEarlyOrIsCountedTwice(long seed) {
        begin(seed);
        hasFaults = true;
        for (int step = 0; step < 600; step++) {
            now += random.nextInt(700);
            switch (random.nextInt(40)) {
                case 0 -> skew = random.nextBoolean() ? 0 : random.nextLong(-1_000_000, 1_000_000_000);
                case 1 -> nodes.set(random.nextInt(nodes.size()), new Node());
                case 2 -> nodes.forEach(node -> node.expirer = node.newTerm());
                case 3 -> define(10 + random.nextInt(20));
                case 4, 5, 6, 7 -> log.read().state().ifPresent(anyNode().elapsed::after);
                case 8, 9, 10, 11, 12, 13, 14, 15, 16 -> round(anyNode());
                default -> write();
            }
            assertThat(totals()).isEqualTo(expectedTotals());
        }
        assertThat(LongStream.of(expiredCounts).sum())
                .as("rows that have expired")
                .isGreaterThan(50);

        hasFaults = false;
        skew = 0;
        Node last = anyNode();
        last.expirer.confirm(this::live);
        for (int round = 0; round < 30; round++) {
            round(last);
        }
        assertThat(stored.values()).allMatch(event -> event.millis >= now - 1000L * periodSeconds);
        assertThat(rowsOf("events")).extracting(row -> row[0]).containsExactlyInAnyOrderElementsOf(stored.keySet());
        assertThat(totals()).isEqualTo(expectedTotals());
        assertThat(log.read().state().orElseThrow().frontiers().getFirst().expired())
                .isEqualTo(LongStream.of(expiredCounts).sum());
        assertThat(database.openSnapshots()).isZero();
    }

    @Test
    void aFailoverLosesNoTimeButAnOutageOfAllIsHeldBackUntilItIsConfirmed() {
        begin(1);
        log.read().state().ifPresent(nodes.get(1).elapsed::after);
        now += 7_000;
        round(nodes.get(1));
        assertThat(log.read().state().orElseThrow().time()).isEqualTo(now);

        now += 3_600_000;
        var restarted = new Node();
        round(restarted);
        assertThat(restarted.expirer.report(live()).orElseThrow().heldBackSeconds())
                .isEqualTo(3_600);
        assertThat(restarted.expirer.report(live()).orElseThrow().advice()).isPresent();

        restarted.expirer.confirm(this::live);
        assertThat(log.read().state().orElseThrow().time()).isEqualTo(now);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFirstRetentionDoesNotTrustClocksThatHaveJumped(boolean restarts) {
        random = new Random(1);
        database.define(
                "CREATE TABLE events (id BIGINT PRIMARY KEY, at TIMESTAMPTZ, kind INT NOT NULL, amount INT NOT NULL);");
        var none = new LiveTables(0, List.of(), false, _ -> Optional.empty());
        var node = new Node();
        put(1, new Event(now, 0, 5));
        node.expirer.round(() -> none);
        assertThat(database.sourceOffsets()).isEmpty();

        skew = restarts ? 3_600_000 : 30_000;
        node.expirer.round(() -> none);
        node = restarts ? new Node() : node;
        define(20);
        round(node);
        assertThat(rowsOf("events")).hasSize(1);

        now += 21_000;
        round(node);
        assertThat(rowsOf("events")).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "Without a retention the log has no time, so clocks that are wrong as all nodes start are believed",
            withExceptions = AssertionError.class)
    void norOnesThatJumpedWhileAllNodesWereDown() {
        random = new Random(1);
        database.define(
                "CREATE TABLE events (id BIGINT PRIMARY KEY, at TIMESTAMPTZ, kind INT NOT NULL, amount INT NOT NULL);");
        put(1, new Event(now, 0, 5));
        new Node().expirer.round(() -> new LiveTables(0, List.of(), false, _ -> Optional.empty()));

        skew = 3_600_000;
        define(20);
        round(new Node());

        assertThat(rowsOf("events")).hasSize(1);
    }

    @Test
    void aBatchIsBoundedTogetherWithTheStoredTotals() {
        random = new Random(1);
        database.define("""
                CREATE TABLE events (id BIGINT PRIMARY KEY, at TIMESTAMPTZ, kind INT NOT NULL, amount INT NOT NULL)
                  WITH (retention = '1 second', retention_column = at);
                CREATE TABLE gone (kind INT PRIMARY KEY, events BIGINT, longest TEXT)
                  ON EXPIRY ADD SELECT kind, count(*), max(amount::text) FROM events GROUP BY kind;""");
        var expirer = new Expirer(
                database,
                log,
                new FrontierHolds(log),
                new ElapsedTime(() -> now, now),
                () -> Optional.of(new ClusterTime(Instant.ofEpochMilli(now), true)),
                _ -> CompletableFuture.completedFuture(HeldRows.NONE));
        Catalog.Writable gone = table("gone");
        for (long kind = 0; kind < 100; kind++) {
            commit(gone, new RowEncoder(gone).upsert(new Object[] {kind, 1L, "z".repeat(200_000)}));
            put(kind, new Event(now, kind, 5));
        }
        now += 2_000;

        for (int round = 0; round < 40; round++) {
            expirer.round(this::live);
            assertThat(database.lastWrite().changes().stream()
                            .mapToLong(change -> change.row().length)
                            .sum())
                    .isLessThanOrEqualTo(database.maxWriteBytes());
        }
        assertThat(rowsOf("events")).isEmpty();
        assertThat(rowsOf("gone")).extracting(row -> row[1]).hasSize(100).containsOnly(2L);
    }

    @Test
    void rowsExpireFromBehindMoreLockedOnesThanABatchHas() {
        random = new Random(1);
        define(1);
        Catalog.Writable events = table("events");
        Set<Long> locked = LongStream.range(0, 3_000)
                .mapToObj(id -> WritePart.keyHash(events.store().id(), KeyCodec.encode(List.of(id))))
                .collect(Collectors.toSet());
        var expirer = new Expirer(
                database,
                log,
                new FrontierHolds(log),
                new ElapsedTime(() -> now, now),
                () -> Optional.of(new ClusterTime(Instant.ofEpochMilli(now), true)),
                _ -> CompletableFuture.completedFuture(new HeldRows(Set.of(), locked::contains)));
        LongStream.range(0, 4_000).forEach(id -> put(id, new Event(now + id, 0, 5)));
        now += 10_000;

        IntStream.range(0, 8).forEach(_ -> expirer.round(this::live));

        assertThat(rowsOf("events")).hasSize(3_000).allMatch(row -> (long) row[0] < 3_000);
    }

    @Test
    void aTotalThatOverflowsKeepsItsRowsAndSaysWhy() {
        begin(1);
        Catalog.Writable gone = table("gone");
        commit(gone, new RowEncoder(gone).upsert(new Object[] {0L, Long.MAX_VALUE, 0L}));
        put(1, new Event(now, 0, 5));
        now += 60_000;

        round(nodes.getFirst());

        assertThat(rowsOf("events")).hasSize(1);
        assertThat(nodes.getFirst()
                        .expirer
                        .report(live())
                        .orElseThrow()
                        .tables()
                        .getFirst()
                        .obstacle())
                .hasValueSatisfying(why -> assertThat(why).contains("out of range"));
    }

    @Test
    void aRowThatASourceHoldsIsNotPassedByTheFrontier() {
        begin(1);
        var holds = new FrontierHolds(log);
        var expirer = new Expirer(
                database,
                log,
                holds,
                nodes.getFirst().elapsed,
                () -> Optional.of(new ClusterTime(Instant.ofEpochMilli(now), true)),
                _ -> CompletableFuture.completedFuture(HeldRows.NONE));
        FrontierHolds.Hold hold = holds.newHold();
        long position = 1000 * now;
        assertThat(hold.admit(table("events"), position)).isEmpty();
        now += 60_000;

        expirer.round(this::live);
        assertThat(frontier()).isEqualTo(position);
        assertThat(hold.admit(table("events"), position - 1)).hasValue(position);

        hold.release();
        expirer.round(this::live);
        assertThat(hold.admit(table("events"), position)).isPresent();
    }

    private void begin(long seed) {
        random = new Random(seed);
        define(20);
        Stream.generate(Node::new).limit(3).forEach(nodes::add);
        // The first time is taken at its word.
        round(nodes.getFirst());
    }

    private void define(int seconds) {
        periodSeconds = seconds;
        version++;
        database.define("""
                CREATE TABLE events (id BIGINT PRIMARY KEY, at TIMESTAMPTZ, kind INT NOT NULL, amount INT NOT NULL)
                  WITH (retention = '%d seconds', retention_column = at);
                CREATE TABLE gone (kind INT PRIMARY KEY, events BIGINT, amount BIGINT)
                  ON EXPIRY ADD SELECT kind, count(*), sum(amount) FROM events GROUP BY kind;""".formatted(seconds));
    }

    private Node anyNode() {
        return nodes.get(random.nextInt(nodes.size()));
    }

    private LiveTables live() {
        return new LiveTables(version, List.of(table("events")), false, _ -> Optional.empty());
    }

    private Catalog.Writable table(String name) {
        return database.latestCatalog().tables().get(name);
    }

    private void round(Node node) {
        try {
            node.expirer.round(this::live);
        } catch (SqlException lost) {
            assertThat(lost.state()).isEqualTo(SqlState.OUTCOME_UNKNOWN);
        }
    }

    private Database unreliable() {
        return (Database) Proxy.newProxyInstance(
                Database.class.getClassLoader(), new Class<?>[] {Database.class}, (_, method, arguments) -> {
                    try {
                        return switch (method.getName()) {
                            case "commit", "commitUnlessLocked" -> commitOfExpiry((Write) arguments[0]);
                            // Batches are then cut short too.
                            case "maxWriteBytes" -> random.nextBoolean() ? 2_000L : database.maxWriteBytes();
                            default -> method.invoke(database, arguments);
                        };
                    } catch (InvocationTargetException failure) {
                        throw failure.getCause();
                    }
                });
    }

    private Database.Outcome commitOfExpiry(Write write) {
        int fault = hasFaults ? random.nextInt(20) : -1;
        if (fault == 0) {
            throw new SqlException(SqlState.OUTCOME_UNKNOWN, "lost on its way");
        } else if (fault == 1 && !isInCommit) {
            isInCommit = true;
            round(new Node());
            isInCommit = false;
        } else if (fault == 2) {
            define(10 + random.nextInt(20));
        } else if (fault > 14) {
            IntStream.range(0, 20).forEach(_ -> write());
        }
        Database.Outcome outcome = database.commit(write);
        if (outcome instanceof Database.Outcome.Committed) {
            write.changes().stream().filter(RowChange::deletes).forEach(this::noteExpiry);
        }
        if (fault == 3) {
            throw new SqlException(SqlState.OUTCOME_UNKNOWN, "its answer is lost");
        }
        return outcome;
    }

    private void noteExpiry(RowChange deletion) {
        long key = stored.keySet().stream()
                .filter(id -> Arrays.equals(KeyCodec.encode(List.of(id)), deletion.key()))
                .findAny()
                .orElseThrow();
        Event event = stored.remove(key);
        assertThat(event.millis).as("the time of a row that expires").isLessThan(now - 1000L * periodSeconds);
        assertThat(1000 * event.millis).as("it could be written again").isLessThan(frontier());
        expiredCounts[(int) event.kind]++;
        expiredAmounts[(int) event.kind] += event.amount;
    }

    private long frontier() {
        return log.read().state().orElseThrow().frontiers().getFirst().position();
    }

    private void write() {
        long key = random.nextInt(KEYS);
        // Many rows share a second.
        long millis = (now - random.nextInt(40_000)) / 1000 * 1000;
        if (random.nextInt(10) == 0) {
            Catalog.Writable events = table("events");
            commit(events, new RowEncoder(events).delete(new Object[] {key}));
            stored.remove(key);
        } else if (1000 * millis >= frontier()) {
            put(key, new Event(millis, random.nextInt(KINDS), random.nextInt(100)));
        }
    }

    private void put(long key, Event event) {
        Catalog.Writable events = table("events");
        commit(events, new RowEncoder(events).upsert(new Object[] {
                    key, new ZonedTimestamp(1000 * event.millis), event.kind, event.amount
                }));
        stored.put(key, event);
    }

    private void commit(Catalog.Writable table, RowChange change) {
        assertThat(database.commit(new Write(List.of(table), List.of(change), List.of(), Optional.empty())))
                .isInstanceOf(Database.Outcome.Committed.class);
    }

    private Set<List<Object>> expectedTotals() {
        return IntStream.range(0, KINDS)
                .filter(kind -> expiredCounts[kind] > 0)
                .mapToObj(kind -> List.<Object>of((long) kind, expiredCounts[kind], expiredAmounts[kind]))
                .collect(Collectors.toSet());
    }

    private Set<List<Object>> totals() {
        return rowsOf("gone").stream().map(List::of).collect(Collectors.toSet());
    }

    private List<Object[]> rowsOf(String table) {
        var all = new ArrayList<Object[]>();
        try (Snapshot snapshot = database.flushedSnapshot();
                RowCursor rows = ShardRead.of(table, snapshot)) {
            for (Object[] row = rows.next(); row != null; row = rows.next()) {
                all.add(row);
            }
        }
        return all;
    }
}
