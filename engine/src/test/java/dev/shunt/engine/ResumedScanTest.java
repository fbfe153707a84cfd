package dev.shunt.engine;

import static dev.shunt.engine.Flows.FACTS;
import static dev.shunt.engine.Flows.assertMatchesOracle;
import static dev.shunt.engine.Flows.column;
import static dev.shunt.engine.Flows.columns;
import static dev.shunt.engine.Flows.dataflow;
import static dev.shunt.engine.Flows.each;
import static dev.shunt.engine.Flows.flow;
import static dev.shunt.engine.Flows.groups;
import static dev.shunt.engine.Flows.row;
import static dev.shunt.engine.Flows.stored;
import static dev.shunt.engine.Flows.sums;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.SortKey;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.ScanGrant;
import dev.shunt.engine.build.ScanId;
import dev.shunt.testing.EngineRig;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How much of a scan a new generation repeats, by the kind of its source. */
class ResumedScanTest {
    private static final int ROWS = 2_000;
    private static final int PIECE = 50;
    private static final Store RANKS = new Store.Ranking(
            new StoreId(3),
            1,
            RankKind.ROW_NUMBER,
            List.of(new SortKey(column(1), true, false)),
            OptionalLong.empty(),
            List.of(new StoreInput(flow(stored(FACTS), columns(1, 2)), List.of(), OptionalInt.empty())),
            Optional.empty());
    private static final Store.Groups MAXIMA = groups(3, stored(FACTS), column(1), Accumulator.Kind.MAXIMUM, column(2));

    /** A scan must be able to pause between two partitions, whether or not a piece happens to end there. */
    @ParameterizedTest
    @ValueSource(ints = {1, 10, 47, 131})
    void aRankingOfSmallPartitionsGoesOnWhereItWas(int partitionRows) {
        assertThat(rowsReadAgain(RANKS, stored(RANKS), partitionRows)).isLessThan(ROWS / 4);
    }

    @Test
    void aRankingOfOnePartitionGoesOnWhereItWas() {
        assertThat(rowsReadAgain(RANKS, stored(RANKS), ROWS)).isLessThan(ROWS / 4);
    }

    @Test
    void theValuesOfAMaximumGoOnWhereTheyWere() {
        var values = new Source.FedValues(
                MAXIMA.id(), MAXIMA.accumulators().getLast().id());

        assertThat(rowsReadAgain(MAXIMA, values, 10)).isLessThan(ROWS / 4);
    }

    /** Each row has seven copies, so the scan also pauses among ties and copies. */
    @ParameterizedTest
    @EnumSource(RankKind.class)
    void ranksGoOnFromWhereTheyWere(RankKind kind) {
        var ranks = new Store.Ranking(
                new StoreId(3),
                0,
                kind,
                List.of(new SortKey(column(0), true, false)),
                OptionalLong.empty(),
                List.of(new StoreInput(flow(stored(FACTS), columns(1, 1)), List.of(), OptionalInt.empty())),
                Optional.empty());

        long rows = kind == RankKind.ROW_NUMBER ? ROWS : Math.ceilDiv(ROWS, 7);

        assertThat(rowsReadAgain(ranks, stored(ranks), 7, 170) + ROWS - rows).isLessThan(2 * PIECE);
    }

    @Test
    void soDoTheValuesOfGroupsThatOverflow() {
        var values = new Source.FedValues(
                MAXIMA.id(), MAXIMA.accumulators().getLast().id());

        assertThat(rowsReadAgain(MAXIMA, values, ROWS / 10)).isLessThan(ROWS / 4);
    }

    /** The coordinator takes scans that it hears of apart for two passes, and would count their lost rows twice. */
    @Test
    void backfillsThatShareAPassAreReportedTogetherBeforeEitherHasRead() {
        try (EngineRig rig = EngineRig.inMemory(1, 1, 1)) {
            rig.write(dataflow(FACTS), each(0, ROWS, id -> row(FACTS, id, id, id)));
            Dataflow transition = dataflow(
                    FACTS, sums(3, stored(FACTS), column(1), column(2)), sums(4, stored(FACTS), column(2), column(1)));

            rig.epoch(transition, List.of(), new BuildOrder(rig.status(), ScanGrant.NONE, true, Set.of()));

            assertThat(rig.status().scans().keySet()).extracting(ScanId::store).contains(3, 4);
        }
    }

    private static long rowsReadAgain(Store live, Source source, int groupRows) {
        return rowsReadAgain(live, source, groupRows, ROWS / 2);
    }

    /** The generation ends when so many rows have been read, and every epoch up to then is in its checkpoint. */
    private static long rowsReadAgain(Store live, Source source, int groupRows, int readBefore) {
        try (EngineRig rig = EngineRig.inMemory(1, 1, 1)) {
            rig.fill(dataflow(FACTS, live), ROWS);
            rig.write(dataflow(FACTS, live), each(0, ROWS, id -> row(FACTS, id, id / groupRows, id)));
            int valueOrRank = live instanceof Store.Ranking ? 2 : 1;
            Dataflow transition = dataflow(FACTS, live, sums(4, source, column(0), column(valueOrRank)));
            long read = 0;
            while (read < readBefore) {
                var order = BuildOrder.scanning(rig.status(), PIECE);
                read += rowsRead(rig.epoch(transition, List.of(), order.inRanges(true)));
                rig.finishComputing();
            }
            rig.restart(rig.checkpoint());
            read += rowsRead(rig.fill(transition, PIECE));
            assertMatchesOracle(rig, transition);
            return read - ROWS;
        }
    }

    private static long rowsRead(EpochOutcome outcome) {
        return outcome.rowsScannedByFill().values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}
