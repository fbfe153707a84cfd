package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceSpec.Format;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A topic's table with totals is added ahead of its view, and goes through edits, holds, resets, a kill and a restore in a random order. After
 * each, the last version of every row that nobody deleted is in the table, the totals or the rejects, exactly once, and no row has gone
 * before it was due. The totals have a row for each version, so they tell which were counted. {@code -Dexpiry.series=N} runs more seeds.
 */
class ExpirySeriesIT {
    private static final String BEFORE = "CREATE TABLE depots (id INT PRIMARY KEY);";
    private static final int LONG_SECONDS = 3600;

    private enum Step {
        PERIOD,
        HOLD_AND_PROMOTE,
        HOLD_AND_CANCEL,
        PERIOD_AND_REVERT,
        RENAME_TABLE,
        RENAME_TOTALS,
        NEW_COLUMN,
        NEW_KEY_OF_TOTALS,
        RESET,
        KILL,
        RESTORE
    }

    private Random random;
    private Path folder;
    private KafkaBroker broker;
    private Producer<String, String> producer;
    private SourceRig rig;

    private String table = "events";
    private String totals = "gone";
    private String moreColumns = "";
    private String keyOfTotals = "version, kind";
    private int periodSeconds = 3;

    /** The shortest that has been live since the last check. */
    private int shortestSeconds = periodSeconds;

    private final Map<Integer, Integer> lastVersions = new HashMap<>();
    private final Map<Integer, Optional<Instant>> times = new HashMap<>();

    /** The rows without a time. Only those are changed, as any other may have expired, and would then be a new row. */
    private final List<Integer> open = new ArrayList<>();

    private final Set<Integer> counted = new HashSet<>();

    static LongStream seeds() {
        long first = Long.getLong("expiry.first", 0);
        return LongStream.range(first, first + Long.getLong("expiry.series", 1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachRowIsAccountedForOnce(long seed, @TempDir Path scratch) throws Exception {
        random = new Random(seed);
        folder = scratch;
        var steps = new ArrayList<>(List.of(Step.values()));
        Collections.shuffle(steps, random);
        try (var kafka = new KafkaBroker(folder.resolve("kafka"));
                Producer<String, String> sender = kafka.producer(Map.of())) {
            broker = kafka;
            producer = sender;
            broker.createTopic("events", 2);
            rig = newCluster("first");
            try {
                rig.cluster.apply(BEFORE);
                send();
                rig.apply(graph(), sources());
                check("being added");
                for (Step step : steps) {
                    send();
                    take(step);
                    send();
                    check(steps.subList(0, steps.indexOf(step) + 1).toString());
                }
                keepFor(1);
                rig.awaitRows("SELECT count(at) FROM " + table, "0");
                check("all of " + steps);
                assertThat(counted).isNotEmpty();
            } finally {
                rig.close();
            }
        }
    }

    private void take(Step step) throws IOException {
        switch (step) {
            case PERIOD -> keepFor(anotherPeriod());
            case HOLD_AND_PROMOTE -> {
                int seconds = anotherPeriod();
                String held = hold(seconds);
                check("a hold");
                setPeriod(seconds);
                succeed("promote", held);
            }
            case HOLD_AND_CANCEL -> {
                String held = hold(1);
                check("a hold");
                succeed("cancel", held);
            }
            case PERIOD_AND_REVERT -> {
                int before = periodSeconds;
                keepFor(anotherPeriod());
                send();
                setPeriod(before);
                succeed("revert", "--yes", "--allow-data-loss");
            }
            case RENAME_TABLE -> {
                table = "facts";
                rig.apply(graph().replace("TABLE facts", "TABLE facts /* renamed from events */"), sources());
            }
            case RENAME_TOTALS -> {
                totals = "past";
                rig.cluster.apply(graph().replace("TABLE past", "TABLE past /* renamed from gone */"));
            }
            case NEW_COLUMN -> {
                moreColumns = ", note TEXT";
                rig.apply(graph(), sources());
            }
            case NEW_KEY_OF_TOTALS -> {
                keyOfTotals = "kind, version";
                rig.cluster.apply(graph());
            }
            case RESET -> rig.admin.resetSource("events");
            case KILL -> {
                long pid = rig.cluster.pid(0);
                rig.cluster.signal("KILL", 0);
                eventually(() -> assertThat(ProcessHandle.of(pid).filter(ProcessHandle::isAlive))
                        .isEmpty());
                rig.cluster.up();
                succeed("confirm-expiry", "--yes");
            }
            case RESTORE -> {
                String backup = folder.resolve("backup").toString();
                succeed("backup", backup);
                // The restored cluster may count again what this one has counted since.
                counted.clear();
                shortestSeconds = 1;
                rig.close();
                rig = newCluster("second");
                succeed("restore", backup);
                check("a restore");
                succeed("confirm-expiry", "--yes");
            }
        }
    }

    private SourceRig newCluster(String name) throws IOException {
        return new SourceRig(LocalCluster.start(Files.createDirectory(folder.resolve(name)), 1));
    }

    private int anotherPeriod() {
        List<Integer> others = new ArrayList<>(List.of(2, 3, 6, LONG_SECONDS));
        others.remove(Integer.valueOf(periodSeconds));
        return others.get(random.nextInt(others.size()));
    }

    private void setPeriod(int seconds) {
        periodSeconds = seconds;
        shortestSeconds = Math.min(shortestSeconds, seconds);
    }

    private void keepFor(int seconds) {
        setPeriod(seconds);
        rig.cluster.apply(graph(), "--allow-data-loss");
    }

    private String hold(int seconds) {
        return Long.toString(
                rig.cluster.apply(graph(seconds), "--allow-data-loss", "--hold").id());
    }

    private void succeed(String... command) {
        LocalCluster.Result result = rig.cluster.shunt(command);
        assertThat(result.exit()).as("%s", result).isZero();
    }

    private String graph() {
        return graph(periodSeconds);
    }

    private String graph(int seconds) {
        return BEFORE + SourceRig.REJECTS + """
                CREATE TABLE %1$s (id INT PRIMARY KEY, version INT NOT NULL, at TIMESTAMPTZ%3$s) WITH (retention = '%5$d seconds', retention_column = at);
                CREATE TABLE %2$s (version INT, kind INT, n BIGINT NOT NULL, PRIMARY KEY (%4$s))
                  ON EXPIRY ADD SELECT version, version %% 3, count(*) FROM %1$s GROUP BY 1, 2;
                CREATE VIEW places AS SELECT version, 'table'::text AS place, 1::bigint AS n FROM %1$s UNION ALL SELECT version, 'totals', n FROM %2$s;
                """.formatted(table, totals, moreColumns, keyOfTotals, seconds);
    }

    private Map<String, SourceSpec> sources() {
        SourceSpec topic = SourceRig.topic(broker, "events", Format.JSON, Optional.of("rejects"));
        return Map.of(
                "events", new SourceSpec(Map.of(table, "events"), topic.rejects(), topic.postgres(), topic.kafka()));
    }

    /** Some times are behind the frontier already, and it is about to pass others. */
    private void send() {
        for (int record = 0; record < 40; record++) {
            int version = times.size();
            boolean changes = !open.isEmpty() && random.nextInt(3) == 0;
            int id = changes ? open.remove(random.nextInt(open.size())) : version;
            Optional<Instant> at = Optional.of(Instant.now().plusMillis(random.nextInt(-6_000, 3_000)))
                    .filter(_ -> random.nextInt(3) > 0);
            times.put(version, at);
            String value = "{\"id\": %d, \"version\": %d, \"at\": %s, \"note\": \"n\"}"
                    .formatted(id, version, at.map("\"%s\""::formatted).orElse("null"));
            boolean deletes = changes && random.nextInt(4) == 0;
            var _ = producer.send(new ProducerRecord<>("events", Integer.toString(id), deletes ? null : value));
            lastVersions.compute(id, (_, _) -> deletes ? null : version);
            if (!deletes && at.isEmpty()) {
                open.add(id);
            }
        }
        producer.flush();
    }

    private void check(String after) {
        rig.await("events", State.STREAMING, "");
        eventually(() -> {
            Map<Integer, List<String>> places = places();
            var misplaced = new HashMap<Integer, List<String>>();
            lastVersions.values().forEach(version -> misplaced.put(version, places.getOrDefault(version, List.of())));
            misplaced.values().removeIf(found -> found.size() == 1);
            assertThat(misplaced).as("last versions after %s", after).isEmpty();
        });
        Map<Integer, List<String>> places = places();
        Instant latestDue = Instant.now().minusSeconds(shortestSeconds);
        places.forEach((version, found) -> {
            assertThat(found).as("version %d after %s", version, after).hasSize(1);
            if (found.contains("totals") && counted.add(version)) {
                assertThat(times.get(version))
                        .hasValueSatisfying(at -> assertThat(at)
                                .as("the time of a row that has expired after %s", after)
                                .isBefore(latestDue));
            }
        });
        shortestSeconds = periodSeconds;
    }

    /** By version, once for each time that it is there. */
    private Map<Integer, List<String>> places() {
        return rig.query("""
                        SELECT version, place, n FROM places
                        UNION ALL SELECT substring(record from '"version": ?([0-9]+)')::int, 'rejects', 1 FROM rejects""").stream()
                .collect(Collectors.groupingBy(
                        row -> Integer.valueOf(row.get(0)),
                        Collectors.flatMapping(
                                row -> Collections.nCopies(Integer.parseInt(row.get(2)), row.get(1)).stream(),
                                Collectors.toList())));
    }
}
