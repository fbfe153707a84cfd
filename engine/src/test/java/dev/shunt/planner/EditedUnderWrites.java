package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.codec.Feature;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.RandomSizes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Takes some views through a few versions under random writes, and compares them with PostgreSQL's after each epoch. */
final class EditedUnderWrites {
    private static final int LEVEL = 7;
    private static final int VERSIONS = 4;
    private static final int EPOCHS = 7;

    private final int seed;
    private final String tables;
    private final int ids;
    private final Random random;
    private final RandomWrites writes;

    /** The seed also decides the engine's sizes, whether backfills fail over, and whether it all begins in the middle of an upgrade. */
    EditedUnderWrites(int seed, String tables, int ids) {
        this.seed = seed;
        this.tables = tables;
        this.ids = ids;
        random = new Random(seed);
        writes = new RandomWrites(ids);
    }

    static IntStream seeds(String property, int count) {
        int first = Integer.getInteger("shunt.fuzz.first", 0);
        return IntStream.range(first, first + Integer.getInteger(property, count));
    }

    /**
     * @param versions gives each version's queries
     * @param expectation is given each dataflow that owes nothing to an earlier feature level
     */
    void run(Supplier<List<String>> versions, Consumer<Dataflow> expectation) throws SQLException {
        boolean upgrades = seed % 6 == 5;
        var level = new AtomicInteger(upgrades ? 5 + seed / 6 % 2 : LEVEL);
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            Postgres.execute(postgres, tables);
            try (var rig =
                    new PlannerRig(postgres, List.of(new SourceFile("t.sql", tables)), new Planner(level::get))) {
                if (seed % 4 > 0) {
                    rig.sized(RandomSizes.of(seed));
                }
                if (seed % 3 == 0) {
                    rig.failOverBetweenRanges();
                }
                rig.epoch(writes.next(rig.live().catalog(), ids / 2), 0);
                for (int version = 0; version < VERSIONS; version++) {
                    Plan plan = change(rig, versions.get());
                    assertThat(Feature.newerThan(level.getAndSet(LEVEL), plan.next()))
                            .isEmpty();
                    if (!upgrades) {
                        expectation.accept(plan.next().dataflow());
                    }
                }
            }
        }
    }

    private Plan change(PlannerRig rig, List<String> queries) throws SQLException {
        String sql = IntStream.range(0, queries.size())
                .mapToObj(view -> "CREATE MATERIALIZED VIEW v%d AS %s;\n".formatted(view, queries.get(view)))
                .collect(Collectors.joining());
        Plan plan = rig.begin(List.of(new SourceFile("t.sql", tables + sql)), PlannerRig.USUAL);
        rig.epoch(write(rig), 7);
        rig.epoch(write(rig), 60);
        rig.fill();
        rig.swap(plan);
        for (int epoch = 0; epoch < EPOCHS; epoch++) {
            rig.epoch(write(rig), 0);
            rig.verify("at epoch " + epoch + " of\n" + sql);
        }
        return plan;
    }

    private List<PlannerRig.Write> write(PlannerRig rig) {
        List<String> names =
                rig.live().catalog().tables().keySet().stream().sorted().toList();
        String table = names.get(random.nextInt(names.size()));
        int from = random.nextInt(ids);
        if (random.nextInt(4) == 0) {
            return List.of(new PlannerRig.Write(
                    table,
                    "DELETE FROM %s WHERE id BETWEEN %d AND %d"
                            .formatted(table, from - ids / 4, from + random.nextInt(ids / 2))));
        }
        boolean ofAll = random.nextBoolean();
        return writes
                .next(rig.live().catalog(), List.of(1, 1, 3, 10, ids * 3 / 4).get(random.nextInt(5)))
                .stream()
                .filter(write -> ofAll || write.table().equals(table))
                .toList();
    }
}
