package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Precautions;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.reuse.Shortcut;
import dev.shunt.query.QueryRunner;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.MemorySnapshot;
import dev.shunt.topology.ShardId;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** No write reads all of a large partition because an edit has added a call to its stack, and no read of one row does. */
class AddedFoldsTest {
    private static final int ROWS = 40_000;
    private static final int SHARDS = 4;
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, true, Optional.empty());
    private static final String LAG = "lag(v) OVER w";
    private static final String TOTAL = "sum(v) OVER w";

    private final Planner planner = new Planner();
    private final EngineRig rig = EngineRig.inMemory(1, SHARDS, 1);
    private Plan live;

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void smallPartitionsGainARunningTotalInPlace() {
        load(400);
        Plan plan = edit(planner, TOTAL);

        assertThat(AddedFolds.of(live.next(), plan).sampled()).hasSize(1);
        assertThat(toStoreAnew(plan)).isEmpty();
        assertThat(plan.transition().fills()).isEmpty();
    }

    @Test
    void aRevertFindsTheFoldsThatWereRetained() {
        live = planner.plan(GraphVersion.EMPTY, graph(TOTAL), OPTIONS, 1);
        var retaining = new PlanOptions(false, false, true, Optional.empty(), 60_000, false);
        Plan edit = planner.plan(live.next(), graph(LAG), retaining, live.nextFreeNumber());
        GraphVersion retained = edit.next().pruned(List.of(live.next()), Set.of());
        GraphVersion released = retained.released();

        assertThat(retained.retainsPrior()).isTrue();
        assertThat(AddedFolds.of(retained, planner.plan(retained, graph(TOTAL), OPTIONS, edit.nextFreeNumber()))
                        .sampled())
                .isEmpty();
        assertThat(AddedFolds.of(released, planner.plan(released, graph(TOTAL), OPTIONS, edit.nextFreeNumber()))
                        .sampled())
                .hasSize(1);
    }

    @Test
    void aBoundedFrameNeedsNoSamples() {
        load(1);

        assertThat(AddedFolds.of(live.next(), edit(planner, "lead(v, 2) OVER w"))
                        .sampled())
                .isEmpty();
    }

    @Test
    void aLargePartitionIsStoredAnewAndThenCostsLittleToWriteOrRead() {
        load(1);
        Planner careful = planner.storingAnew(toStoreAnew(edit(planner, TOTAL)));
        Plan plan = edit(careful.taking(Precautions.avoiding(Shortcut.ROLL_UP)), TOTAL);
        assertThat(AddedFolds.of(live.next(), plan).sampled()).isEmpty();
        rig.fill(plan.transition(), Long.MAX_VALUE);
        long before = rig.rowsRead();

        rig.write(plan.next().dataflow(), List.of(row(ROWS, 1)));
        try (Snapshot snapshot = rig.snapshot(plan.next().catalog())) {
            var query = (BoundStatement.Query) StatementBinder.bind(
                    "SELECT x FROM w WHERE p = 0 AND id = 20000", plan.next().catalog(), List.of());
            assertThat(MemorySnapshot.text(new QueryRunner().run(query.rows(), List.of(), snapshot)))
                    .containsExactly(List.of("20001"));
            assertThat(snapshot.rowsScanned()).isOne();
        }

        assertThat(rig.rowsRead() - before).isLessThan(ROWS / 8);
    }

    private void load(int partitions) {
        live = planner.plan(GraphVersion.EMPTY, graph(LAG), OPTIONS, 1);
        rig.fill(live.transition(), Long.MAX_VALUE);
        rig.write(
                live.next().dataflow(),
                LongStream.range(0, ROWS).mapToObj(id -> row(id, partitions)).toList());
    }

    private RowChange row(long id, int partitions) {
        return EngineRig.upsert(live.next().catalog().tables().get("t"), id, id % partitions, 1L);
    }

    private Plan edit(Planner by, String call) {
        return by.plan(live.next(), graph(call), OPTIONS, live.nextFreeNumber());
    }

    private static List<SourceFile> graph(String call) {
        return List.of(new SourceFile("w.sql", """
                CREATE TABLE t (id INT PRIMARY KEY, p INT, v INT);
                CREATE MATERIALIZED VIEW w AS SELECT *, %s AS x FROM t WINDOW w AS (PARTITION BY p ORDER BY id);""".formatted(call)));
    }

    private Set<Identity> toStoreAnew(Plan plan) {
        AddedFolds folds = AddedFolds.of(live.next(), plan);
        Store stack = live.next().dataflow().storesById().get(folds.sampled().getFirst());
        var samples = new ArrayList<SampledRows>();
        for (int shard = 0; shard < SHARDS; shard++) {
            try (var state = rig.states().get(shard).seal();
                    WorkContext work = WorkContext.ofQuery(_ -> {})) {
                samples.addAll(AddedFolds.depth(SHARDS).sample(state, new ShardId(shard), stack, work));
            }
        }
        return folds.toStoreAnew(Map.of(stack.id(), samples), true);
    }
}
