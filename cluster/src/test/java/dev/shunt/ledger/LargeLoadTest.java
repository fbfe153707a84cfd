package dev.shunt.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.codec.Codec;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.Write;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order in which a large load's slices and the writes after it reach the shards. */
class LargeLoadTest {
    private static final long TERM = 1;
    private static final long LARGE_ROWS = 200;
    private static final StoreId TABLE = new StoreId(1);
    private static final StoreId OTHER = new StoreId(2);

    private static final WriteResult BEHIND = new WriteResult.NotTaken(WriteResult.Reason.BEHIND);

    private final Ledger ledger = LedgerTest.newLedger();
    private CommitPoint computed = CommitPoint.START;
    private long sequence;

    @Test
    void changesOutsideItsBoundsGoAheadAndTheOthersAreNotTakenUntilItsEnd() {
        write(KeysRead.NONE, delete(TABLE, 15));
        commitLoad(open(1), 3, delete(TABLE, 10), delete(TABLE, 20));
        apply(new Step.AdvanceLoad(100));

        assertThat(write(KeysRead.NONE, delete(TABLE, 15), delete(TABLE, 21))).isEqualTo(BEHIND);
        write(KeysRead.NONE, delete(TABLE, 21), delete(OTHER, 15));

        assertThat(nextEpoch()).containsExactly("1:15", "readable");
        assertThat(nextEpoch()).containsExactly("file 1/0", "1:21", "2:15", "interim");
        apply(new Step.AdvanceLoad(Long.MAX_VALUE));
        write(KeysRead.NONE, delete(TABLE, 15));
        assertThat(nextEpoch()).containsExactly("file 1/1", "file 1/2", "1:15", "readable");
    }

    @Test
    void anotherLoadGoesAheadOnlyIfItIsSmallAndOfOtherKeys() {
        commitLoad(open(1), 3, delete(TABLE, 10), delete(TABLE, 20));

        assertThat(commitLoad(open(2), 1, delete(TABLE, 15), delete(OTHER, 1))).isEqualTo(BEHIND);
        assertThat(commitLoad(open(3), 2, delete(OTHER, 1)))
                .as("a second large one")
                .isEqualTo(BEHIND);
        commitLoad(open(4), 1, delete(TABLE, 21), delete(TABLE, 30));

        assertThat(ledger.loads().keptFiles().keeps(new LoadFile.Name(4, 0))).isTrue();
        apply(new Step.AdvanceLoad(Long.MAX_VALUE));
        assertThat(nextEpoch()).containsExactly("file 4/0", "file 1/0", "file 1/1", "file 1/2", "readable");
    }

    @Test
    void aLoadThatHasReservedItsPlaceGoesBeforeAllLaterChangesOfItsKeys() {
        reserve(open(1), delete(TABLE, 10), delete(TABLE, 20));
        assertThat(write(KeysRead.NONE, delete(TABLE, 15))).isEqualTo(BEHIND);
        apply(new Step.AdvanceLoad(Long.MAX_VALUE));
        assertThat(nextEpoch()).containsExactly("interim");

        commitLoad(1, 1, delete(TABLE, 15));
        apply(new Step.AdvanceLoad(Long.MAX_VALUE));
        write(KeysRead.NONE, delete(TABLE, 15));

        assertThat(nextEpoch()).containsExactly("file 1/0", "1:15", "readable");
        var earlier = new KeysRead.Builder();
        earlier.add(new Write.KeyRead(TABLE, new byte[] {12}, CommitPoint.START));
        assertThat(write(earlier.build(), delete(TABLE, 12)))
                .isEqualTo(new WriteResult.Decided(new Outcome.Conflict()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void writersOfItsKeysGoOnWithoutALoadThatIsAbandonedOrPassesItsBounds(boolean abandoned) {
        reserve(open(1), delete(TABLE, 10), delete(TABLE, 20));
        if (abandoned) {
            apply(new Step.AbandonLoad(1));
        }
        assertThat(commitLoad(1, 1, delete(TABLE, 21)))
                .isEqualTo(new WriteResult.Decided(abandoned ? new Outcome.LoadLost() : new Outcome.Conflict()));
        write(KeysRead.NONE, delete(TABLE, 15));
        apply(new Step.AdvanceLoad(Long.MAX_VALUE));
        assertThat(nextEpoch()).containsExactly("1:15", "readable");
    }

    @Test
    void aSliceIsDividedWithoutLosingARowOrItsOrder() {
        commitLoad(open(1), 2, delete(TABLE, 10), delete(TABLE, 20));
        ChangeBlock contents = block(
                IntStream.range(0, 100).mapToObj(key -> delete(TABLE, key)).toArray(RowChange[]::new));

        apply(new Step.AdvanceLoad(30));
        assertThat(ledger.loads().unpublishedLargeLoadRows()).isEqualTo(30);
        assertThat(ledger.loads().queuedRows()).isEqualTo(170);
        assertThat(ledger.loads().files()).hasSize(2);
        while (ledger.loads().canAdvanceLoad()) {
            apply(new Step.AdvanceLoad(30));
        }

        write(KeysRead.NONE, delete(TABLE, 15));
        var keys = new ArrayList<Integer>();
        for (Portion portion : ledger.writes()
                .workAfter(computed, Long.MAX_VALUE, Long.MAX_VALUE)
                .orElseThrow()
                .writes()
                .portions()) {
            portion.changes().forEach(change -> keys.add(-change.key()[0]));
            portion.files()
                    .forEach(file -> portion.select(file, contents).forEach(change -> keys.add((int) change.key()[0])));
        }
        assertThat(keys)
                .isEqualTo(IntStream.rangeClosed(0, 200)
                        .mapToObj(i -> i < 200 ? i % 100 : -15)
                        .toList());
    }

    /** Its changes and files in order, and what kind of point it ends at. */
    private List<String> nextEpoch() {
        Stretch epoch = ledger.writes()
                .workAfter(computed, Long.MAX_VALUE, Long.MAX_VALUE)
                .orElseThrow()
                .writes();
        computed = epoch.end();
        List<String> contents = describe(epoch.portions());
        contents.add(epoch.load().isPresent() ? "interim" : "readable");
        return contents;
    }

    private static List<String> describe(List<Portion> portions) {
        var contents = new ArrayList<String>();
        for (Portion portion : portions) {
            portion.changes().forEach(change -> contents.add(change.table().number() + ":" + change.key()[0]));
            portion.files()
                    .forEach(file -> contents.add(
                            "file " + file.name().load() + "/" + file.name().number()));
        }
        return contents;
    }

    private long open(long load) {
        apply(new Step.OpenLoad(load));
        return load;
    }

    private void reserve(long load, RowChange... ends) {
        assertThat(apply(new Step.ReserveLoad(load, KeysWritten.of(block(ends)).bounds()))
                        .applied())
                .isTrue();
    }

    /** Each slice has 100 rows. */
    private WriteResult commitLoad(long load, int slices, RowChange... ends) {
        List<List<LoadFile>> files = IntStream.range(0, slices)
                .mapToObj(number ->
                        List.of(new LoadFile(new LoadFile.Name(load, number), 100, 1, 0, List.of(), List.of())))
                .toList();
        var manifest = new LoadManifest(load, KeysWritten.of(block(ends)), files);
        return commit(ChangeBlock.EMPTY, KeysRead.NONE, Optional.of(manifest));
    }

    private WriteResult write(KeysRead reads, RowChange... changes) {
        return commit(block(changes), reads, Optional.empty());
    }

    private WriteResult commit(ChangeBlock changes, KeysRead reads, Optional<LoadManifest> load) {
        var conditions = new WritePart.Conditions(new long[0], reads, Optional.empty(), load);
        var part = new WritePart(new WritePart.Id(9, ++sequence), sequence, 0, 0, changes, Optional.of(conditions));
        return apply(new Step.AcceptWrites(List.of(part), LARGE_ROWS)).writes().getFirst();
    }

    private Verdict apply(Step step) {
        return Codec.decode(ledger.apply(TERM, new Entry(TERM, step).encode()), Verdict.class);
    }

    private static ChangeBlock block(RowChange... changes) {
        var block = new ChangeBlock.Builder();
        Arrays.stream(changes).forEach(block::add);
        return block.build();
    }

    private static RowChange delete(StoreId table, int key) {
        return RowChange.delete(table, new byte[] {(byte) key});
    }
}
