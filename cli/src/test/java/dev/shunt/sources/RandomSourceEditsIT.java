package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * After any series of edits, reverts, resets and kills under writes, a source's table equals one that is declared so from the start, in a
 * second cluster, or its source has stopped. For more: {@code -Dedits.from=100 -Dedits.seeds=50 -Dedits.origins=TOPIC,POSTGRES}.
 */
@Tag("long")
class RandomSourceEditsIT {
    private static final int STEPS = 6;
    private static final String ROWS = "SELECT k, id, u, v, n FROM t ORDER BY n";
    private static final String NOTHING = "CREATE TABLE other (id INT);";

    private enum Kind {
        POSTGRES,
        TOPIC,
        DEBEZIUM
    }

    /**
     * @param values as JSON, the harmless ones first
     * @param here the types that a column of it can have in turn. The first holds all of them
     */
    private record Family(String atOrigin, List<String> values, List<String> here) {
        static Family of(String atOrigin, String values, String here) {
            return new Family(atOrigin, List.of(values.replace('\'', '"').split(";")), List.of(here.split(";")));
        }
    }

    private static final List<Family> FAMILIES = List.of(
            Family.of("TEXT", "'12';'007';'30';'7'", "TEXT;VARCHAR(9);INT;BIGINT;NUMERIC(9,2);CHAR(6)"),
            Family.of("CHAR(6)", "'12';'345';'08';'AMS'", "CHAR(6);TEXT;INT;CHAR(8);VARCHAR(9)"),
            Family.of("BOOLEAN", "true;false", "BOOLEAN;TEXT;VARCHAR(9)"),
            Family.of("INT", "1;20;16777217", "INT;BIGINT;TEXT;NUMERIC(12,2);REAL;FLOAT8"),
            Family.of("NUMERIC", "2;1.5;2.25;1.2345", "NUMERIC;NUMERIC(9,2);NUMERIC(11,4);NUMERIC(9,0);TEXT;FLOAT8"),
            Family.of(
                    "TIMESTAMP",
                    "'2026-03-01T00:00:00';'2026-03-02T00:00:00';'2026-03-02T10:00:00';'2026-03-02T10:00:00.1234'",
                    "TIMESTAMP;TIMESTAMP(3);TIMESTAMP(0);DATE;TEXT"),
            Family.of("FLOAT8", "0.5;2;0.1;1234567.891", "FLOAT8;REAL;NUMERIC;TEXT"),
            Family.of(
                    "TEXT",
                    "'7d3a91ce-52af-4e0b-9a6c-1f84e2d5ac37';'AD3A91CE-52AF-4E0B-9A6C-1F84E2D5AC37'",
                    "TEXT;UUID;VARCHAR(40)"));

    private static final List<String> KEYS = List.of("k, id", "id, k", "u");

    private record Table(String k, String u, String v, String key) {
        String sql() {
            return "CREATE TABLE t (k %s NOT NULL, id INT NOT NULL, u %s NOT NULL, v %s, n INT, PRIMARY KEY (%s));"
                    .formatted(k, u, v, key);
        }
    }

    /** Its values are JSON. {@code u} is unique too. */
    private record Row(String k, int id, String u, String v, int n) {}

    private interface Origin extends AutoCloseable {
        void upsert(Row row);

        void delete(Row row);

        SourceSpec source(Optional<String> rejects);

        @Override
        void close() throws SQLException;
    }

    @TempDir
    private static Path folder;

    private static KafkaBroker broker;
    private static Optional<KafkaConnect> connect = Optional.empty();
    private static SourceRig edited;
    private static SourceRig fresh;

    private Random random;
    private Family keys;
    private Family values;
    private int writes;
    private final List<String> story = new ArrayList<>();

    @BeforeAll
    static void start() throws IOException {
        broker = new KafkaBroker(folder.resolve("kafka"));
        edited = new SourceRig(LocalCluster.start(Files.createDirectory(folder.resolve("edited")), 1));
        fresh = new SourceRig(LocalCluster.start(Files.createDirectory(folder.resolve("fresh")), 1));
    }

    @AfterAll
    static void stop() {
        edited.close();
        fresh.close();
        connect.ifPresent(KafkaConnect::close);
        broker.close();
    }

    static Stream<Arguments> series() {
        int from = Integer.getInteger("edits.from", 1);
        return Stream.of(System.getProperty("edits.origins", "POSTGRES,TOPIC,DEBEZIUM")
                        .split(",", -1))
                .map(Kind::valueOf)
                .flatMap(kind -> IntStream.range(from, from + Integer.getInteger("edits.seeds", 1))
                        .mapToObj(seed -> Arguments.of(kind, seed)));
    }

    @ParameterizedTest
    @MethodSource("series")
    void aTableEqualsOneThatWasDeclaredSoFromTheStart(Kind kind, int seed) throws Exception {
        random = new Random(new SplittableRandom(seed + kind.name().charAt(0) * 1_000_003L).nextLong());
        keys = pick(FAMILIES);
        values = pick(FAMILIES);
        // A topic may then have records whose key is NULL.
        Optional<String> rejects = Optional.of("rejects").filter(_ -> kind == Kind.TOPIC && random.nextInt(3) == 0);
        Deque<Table> versions = new ArrayDeque<>(List.of(
                new Table(keys.here.getFirst(), pick(List.of("TEXT", "INT")), pick(values.here), KEYS.getFirst())));
        int compared = 0;
        try (Origin origin = open(kind, "series" + seed + kind.name().charAt(0), rejects.isPresent())) {
            try {
                write(origin, new Random(random.nextLong()), 0);
                follow(edited, versions.getLast(), origin.source(rejects));
                story.add(kind + " " + seed + " from " + keys.atOrigin + " and " + values.atOrigin + ": "
                        + versions.getLast());
                boolean isStopped = !isEqual(versions.getLast(), origin);
                for (int step = 1; step <= STEPS; step++) {
                    var own = new Random(random.nextLong());
                    int at = step;
                    CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> write(origin, own, at));
                    do {
                        change(versions, isStopped, kind);
                    } while (random.nextInt(3) == 0);
                    writing.join();
                    isStopped = !isEqual(versions.getLast(), origin);
                    compared += isStopped ? 0 : 1;
                }
            } finally {
                System.out.println("compared " + compared + " of " + STEPS + ": " + String.join("\n  ", story));
                clear(edited);
                clear(fresh);
            }
        }
    }

    private void change(Deque<Table> versions, boolean isStopped, Kind kind) {
        Table now = versions.getLast();
        int choice = random.nextInt(20);
        if (versions.size() > 1 && (isStopped || choice < 3)) {
            versions.removeLast();
            Table before = versions.removeLast();
            versions.add(apply(before) ? before : now);
        } else if (choice == 3) {
            story.add("kill");
            edited.cluster.signal("KILL", 0);
            edited.cluster.up();
        } else if (choice == 4) {
            story.add("reset");
            edited.admin.resetSource("feed");
        } else {
            Table next = choice < 11
                    ? new Table(other(keys.here, now.k), now.u, now.v, now.key)
                    : choice < 16
                            ? new Table(now.k, now.u, other(values.here, now.v), now.key)
                            : choice < 17
                                    ? new Table(now.k, other(List.of("TEXT", "INT"), now.u), now.v, now.key)
                                    : new Table(
                                            now.k,
                                            now.u,
                                            now.v,
                                            other(KEYS.subList(0, kind == Kind.DEBEZIUM ? 2 : 3), now.key));
            if (apply(next)) {
                versions.add(next);
            }
        }
    }

    private boolean apply(Table table) {
        Optional<String> refusal = edited.tryToApply(SourceRig.REJECTS + table.sql(), false);
        story.add(table + refusal.map(why -> " fails: " + why).orElse(""));
        return refusal.isEmpty();
    }

    /** False if the source has stopped, or has listed a record that the first definition could have taken. */
    private boolean isEqual(Table table, Origin origin) {
        clear(fresh);
        follow(fresh, table, origin.source(Optional.of("rejects")));
        var named = new ArrayList<String>();
        eventually(() -> {
            SourceStatus status = edited.status("feed");
            if (status.state() == State.STOPPED) {
                assertThat(status.detail()).doesNotContain("internal error");
                named.add(status.detail());
                return;
            }
            edited.query("SELECT reason FROM rejects WHERE record NOT LIKE '{\"k\": null%' LIMIT 1")
                    .forEach(named::addAll);
            if (named.isEmpty()) {
                assertThat(List.of(status, fresh.status("feed")))
                        .as("%s", story)
                        .allMatch(source -> source.state() == State.STREAMING);
                assertThat(edited.query(ROWS)).as("%s", story).isEqualTo(fresh.query(ROWS));
            }
        });
        named.forEach(why -> story.add("  stopped: " + why));
        return named.isEmpty();
    }

    private static void follow(SourceRig rig, Table table, SourceSpec source) {
        assertThat(rig.tryToApply(SourceRig.REJECTS + table.sql(), true)).isEmpty();
        rig.declare(Map.of("feed", source));
        eventually(() -> assertThat(rig.status("feed").state()).isIn(State.STREAMING, State.STOPPED));
    }

    private static void clear(SourceRig rig) {
        rig.forgetAll();
        assertThat(rig.tryToApply(NOTHING, true)).isEmpty();
    }

    /** Later steps bring the values that fit fewer types. */
    private void write(Origin origin, Random own, int step) {
        for (int count = 0; count < 12; count++) {
            int k = own.nextInt(Math.min(keys.values.size(), 2 + step / 3));
            int id = own.nextInt(3);
            int v = own.nextInt(Math.min(values.values.size(), 2 + step / 2) + 1);
            var row = new Row(
                    keys.values.get(k),
                    id,
                    "\"%s%d\"".formatted(k == 1 && id == 2 ? "0" : "", 10 + 10 * k + id),
                    v == 0 ? "null" : values.values.get(v - 1),
                    ++writes);
            if (step > 0 && own.nextInt(5) == 0) {
                origin.delete(row);
            } else {
                origin.upsert(row);
            }
            LockSupport.parkNanos(step == 0 ? 0 : 40_000_000);
        }
    }

    private Origin open(Kind kind, String name, boolean hasNullKeys) throws Exception {
        if (kind == Kind.TOPIC) {
            return topic(name, hasNullKeys);
        }
        var server = new Upstream();
        server.execute(new Table(keys.atOrigin, "TEXT NOT NULL UNIQUE", values.atOrigin, KEYS.getFirst()).sql()
                + "ALTER TABLE t REPLICA IDENTITY FULL");
        String connector = name.toLowerCase(Locale.ROOT);
        if (kind == Kind.DEBEZIUM) {
            if (connect.isEmpty()) {
                connect = Optional.of(new KafkaConnect(broker, folder.resolve("connect")));
            }
            connect.orElseThrow().connect(connector, server, Map.of("decimal.handling.mode", "string"));
            connect.orElseThrow().awaitStreaming(connector, server);
        }
        return new Origin() {
            @Override
            public void upsert(Row row) {
                server.execute(
                        "INSERT INTO t VALUES (%s, %d, %s, %s, %d) ON CONFLICT (k, id) DO UPDATE SET v = excluded.v, n = excluded.n"
                                .formatted(row.k, row.id, row.u, row.v, row.n)
                                .replace('"', '\''));
            }

            @Override
            public void delete(Row row) {
                server.execute("DELETE FROM t WHERE u = " + row.u.replace('"', '\''));
            }

            @Override
            public SourceSpec source(Optional<String> rejects) {
                return kind == Kind.DEBEZIUM
                        ? connect.orElseThrow().source(connector, server.login(), rejects, "t")
                        : server.source(rejects, "t");
            }

            @Override
            public void close() throws SQLException {
                if (kind == Kind.DEBEZIUM) {
                    connect.orElseThrow().delete(connector);
                }
                server.close();
            }
        };
    }

    private Origin topic(String name, boolean hasNullKeys) throws Exception {
        broker.createTopic(name, 1, Map.of("cleanup.policy", pick(List.of("delete", "compact"))));
        Producer<String, String> producer = broker.producer(Map.of());
        return new Origin() {
            @Override
            public void upsert(Row row) {
                String value = "{\"k\": %s, \"id\": %d, \"u\": %s, \"v\": %s, \"n\": %d}";
                send(row.k, row.id, value.formatted(row.k, row.id, row.u, row.v, row.n));
                if (hasNullKeys && row.n % 7 == 0) {
                    send("null", row.id, value.formatted("null", row.id, "null", row.v, row.n));
                }
            }

            @Override
            public void delete(Row row) {
                send(row.k, row.id, null);
            }

            private void send(String k, int id, String value) {
                var _ = producer.send(new ProducerRecord<>(name, "{\"k\": %s, \"id\": %d}".formatted(k, id), value));
                producer.flush();
            }

            @Override
            public SourceSpec source(Optional<String> rejects) {
                return new SourceSpec(
                        Map.of("t", name),
                        rejects,
                        Optional.empty(),
                        SourceRig.topic(broker, name, SourceSpec.Format.JSON, rejects)
                                .kafka());
            }

            @Override
            public void close() {
                producer.close();
            }
        };
    }

    private String other(List<String> choices, String than) {
        return pick(choices.stream().filter(choice -> !choice.equals(than)).toList());
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
