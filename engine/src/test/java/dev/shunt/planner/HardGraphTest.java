package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.HardGraph.Edit;
import dev.shunt.planner.HardGraph.Place;
import dev.shunt.testing.Postgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Edits near the roots of {@link HardGraph}s. For more seeds, set {@code -Dhard.first} and {@code -Dhard.seeds}. */
class HardGraphTest {
    private static final int EDITS_IN_A_SERIES = 5;

    static IntStream seeds() {
        int first = Integer.getInteger("hard.first", 1);
        return IntStream.range(first, first + Integer.getInteger("hard.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyViewEqualsPostgresAfterEachEditOfASeries(int seed) throws SQLException {
        var graph = new HardGraph(seed, 3, 2);
        var dice = new Random(seed);
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            for (SourceFile table : graph.sources().subList(0, HardGraph.TABLES)) {
                Postgres.execute(postgres, table.text());
            }
            try (var rig = new PlannerRig(postgres, graph.sources())) {
                rig.epoch(writes(dice, 60), 0);
                rig.failOverBetweenRanges();
                for (int link = 0; link < EDITS_IN_A_SERIES; link++) {
                    graph = graph.with(
                            placeNearTheRoot(graph, dice), Edit.values()[dice.nextInt(Edit.values().length)]);
                    Plan plan = rig.begin(graph.sources(), link % 2 == 0 ? PlannerRig.USUAL : PlannerRig.RETAINING);
                    for (int epoch = 0; epoch < 4; epoch++) {
                        rig.epoch(writes(dice, 3), 4 * epoch);
                    }
                    rig.fill();
                    rig.verify("before " + graph);
                    rig.swap(plan);
                    rig.epoch(writes(dice, 8), 0);
                    rig.verify("after " + graph);
                }
            }
        }
    }

    /** Before stores were paired whatever their formulas, two thirds of them were. */
    @Test
    void fewStoresOfUneditedViewsAreBuiltFromNothing() {
        var graph = new HardGraph(1, 5, 5);
        var planner = new Planner();
        Plan first = planner.plan(GraphVersion.EMPTY, graph.sources(), PlannerRig.USUAL, 1);
        var dice = new Random(1);
        var written = new ArrayList<Store>();
        for (Edit edit : Edit.values()) {
            Place place = placeNearTheRoot(graph, dice);
            Plan plan = planner.plan(
                    first.next(), graph.with(place, edit).sources(), PlannerRig.USUAL, first.nextFreeNumber());
            Map<StoreId, Store> stores = plan.transition().storesById();
            plan.work().entrySet().stream()
                    .filter(view -> !view.getKey().equals(HardGraph.nameOf(place.view())))
                    .flatMap(view -> view.getValue().stores().stream())
                    .filter(store -> store.number() >= first.nextFreeNumber())
                    .forEach(store -> written.add(stores.get(store)));
        }

        assertThat(written.size()).isGreaterThan(200);
        assertThat(written.stream().filter(store -> store.forkOf().isEmpty()).count())
                .as("of %d", written.size())
                .isLessThan(written.size() / 3);
    }

    private static Place placeNearTheRoot(HardGraph graph, Random dice) {
        int view = dice.nextInt(graph.viewsPerLayer());
        return new Place(view, dice.nextInt(graph.stepsOf(view)));
    }

    private static List<PlannerRig.Write> writes(Random dice, int count) {
        var writes = new ArrayList<PlannerRig.Write>();
        for (int i = 0; i < count; i++) {
            String table = "raw_" + dice.nextInt(HardGraph.TABLES);
            int id = dice.nextInt(12);
            writes.add(new PlannerRig.Write(table, "DELETE FROM %s WHERE id = %d".formatted(table, id)));
            if (dice.nextInt(5) > 0) {
                writes.add(new PlannerRig.Write(
                        table,
                        "INSERT INTO %s VALUES (%d, %d, nullif(%d, 0), %d, 'k%d', 's%d', %d, DATE '2025-01-01' + %d)"
                                .formatted(
                                        table,
                                        id,
                                        dice.nextInt(3),
                                        dice.nextInt(4),
                                        dice.nextInt(4),
                                        dice.nextInt(3),
                                        dice.nextInt(2),
                                        95 + dice.nextInt(6),
                                        dice.nextInt(6))));
            }
        }
        return writes;
    }
}
