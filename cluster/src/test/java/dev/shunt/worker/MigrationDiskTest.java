package dev.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.AddedState;
import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.state.HeldRun;
import dev.shunt.trace.RunSummary;
import dev.shunt.trace.Space;
import dev.shunt.trace.files.RunFile;
import dev.shunt.trace.files.SavedRun;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MigrationDiskTest {
    private static final StoreId LIVE = new StoreId(1);
    private static final StoreId NEW = new StoreId(2);
    private static final AddedState A_STORE = new AddedState(Set.of(NEW), Map.of());

    private final MigrationDisk disk = new MigrationDisk();

    @Test
    void aForkTakesOnlyWhatItDoesNotShare() {
        assertThat(weigh(
                        A_STORE, held(LIVE, "", 1, 900, true), held(NEW, "", 1, 900, true), held(NEW, "", 1, 30, true)))
                .isEqualTo(30);
    }

    @Test
    void mergingTheOldPartsOfGroupsThatGainOneTakesNothing() {
        var anAccumulator = new AddedState(Set.of(), Map.of(LIVE, List.of(2)));

        assertThat(weigh(anAccumulator, held(LIVE, "", 1, 900, true), held(LIVE, "", 2, 30, true)))
                .isEqualTo(30);
    }

    @Test
    void aMergeTakesItsInputsAndItsResultForOneCheckpoint() {
        assertThat(weigh(A_STORE, held(NEW, "", 1, 10, true), held(NEW, "", 1, 20, true)))
                .isEqualTo(30);
        assertThat(weigh(A_STORE, held(NEW, "", 1, 25, true))).isEqualTo(55);
        assertThat(disk.kept()).containsEntry(7L, 25L);
        assertThat(weigh(A_STORE, held(NEW, "", 1, 25, false))).isEqualTo(25);
    }

    @Test
    void aBackfillTakesWhatItWroteAndNotWhatItsSnapshotKeeps() {
        assertThat(weigh(A_STORE, held(NEW, "ranges", 1, 10, true), held(NEW, "snapshot", 1, 900, false)))
                .isEqualTo(10);
        assertThat(weigh(A_STORE, held(NEW, "ranges", 1, 10, false), held(NEW, "snapshot", 1, 900, false)))
                .isEqualTo(10);
    }

    private long weigh(AddedState added, HeldRun... checkpoint) {
        return disk.weigh(Map.of(7L, added), () -> List.of(checkpoint)).get(7L);
    }

    /** Runs of the same size are the same run. */
    private static HeldRun held(StoreId store, String purpose, int accumulator, int bytes, boolean isNew) {
        return new HeldRun(
                new Space(store, purpose),
                "2 columns for " + List.of(accumulator),
                new SavedRun(new RunFile("1.runs", 0, 0), bytes, new RunSummary(1, 0, bytes, 0, 0)),
                isNew);
    }
}
