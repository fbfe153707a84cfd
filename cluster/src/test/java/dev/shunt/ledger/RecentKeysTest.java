package dev.shunt.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Write;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.KeysWritten;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecentKeysTest {
    private static final StoreId TABLE = new StoreId(1);
    private static final int KEYS_PER_WRITE = 100_000;

    private final RecentKeys recent = new RecentKeys(RecentKeys.EMPTY);

    @Test
    void keysWhoseHashesAreForgottenStillConflictButOnlyWithinTheirBounds() {
        for (int write = 1; write <= 15; write++) {
            writeEvenKeys(write);
        }
        var restored = new RecentKeys(recent.save());
        assertThat(restored.conflictsWith(read(2 * KEYS_PER_WRITE + 2, 0))).isTrue();
        assertThat(restored.conflictsWith(read(5, 0)))
                .as("below all that were written")
                .isFalse();
        assertThat(restored.conflictsWith(read(30 * KEYS_PER_WRITE + 1, 0)))
                .as("between two known keys")
                .isFalse();
        assertThat(restored.conflictsWith(read(30 * KEYS_PER_WRITE + 2, 14))).isTrue();
        assertThat(restored.conflictsWith(read(30 * KEYS_PER_WRITE + 2, 15))).isFalse();
    }

    @Test
    void readsThatAreNotListedConflictWithAnyWriteWithinTheirBounds() {
        writeEvenKeys(1);
        KeyBounds odd = read(2 * KEYS_PER_WRITE + 1, 0).tables().getFirst().bounds();
        assertThat(recent.conflictsWith(unlisted(odd, 0))).isTrue();
        assertThat(recent.conflictsWith(unlisted(odd, 1))).isFalse();
    }

    @Test
    void writesToManyTablesAreMergedSoonerButNotForgotten() {
        recent.setFeatureLevel(5);
        writeToManyTables(recent, 1, 1_000);
        var restored = new RecentKeys(recent.save());
        restored.setFeatureLevel(5);
        writeToManyTables(recent, 1_001, 2_000);
        writeToManyTables(restored, 1_001, 2_000);

        RecentKeys.Saved saved = recent.save();
        assertThat(Stream.concat(saved.merged().stream(), saved.newest().stream())
                        .mapToLong(write -> write.keys().bounds().size())
                        .sum())
                .isLessThan(150_000);
        assertThat(restored.save())
                .usingRecursiveComparison()
                .ignoringFieldsOfTypes(KeysWritten.class)
                .isEqualTo(saved);
        assertThat(recent.conflictsWith(read(1, 0))).isTrue();
        assertThat(recent.conflictsWith(read(2_001, 0))).isFalse();
    }

    @Test
    void butOnlyOnceAllVotersDoSo() {
        recent.setFeatureLevel(4);
        writeToManyTables(recent, 1, 1_000);

        assertThat(recent.save().newest()).hasSize(1_000);
    }

    private static void writeToManyTables(RecentKeys keys, int first, int last) {
        for (int write = first; write <= last; write++) {
            var written = new KeysWritten.Builder(KEYS_PER_WRITE);
            for (int table = 1; table <= 500; table++) {
                written.add(RowChange.delete(new StoreId(table), key(write)));
            }
            keys.add(new CommitPoint(write), written.build(true));
        }
    }

    private void writeEvenKeys(int write) {
        var keys = new KeysWritten.Builder(KEYS_PER_WRITE);
        for (long i = 0; i < KEYS_PER_WRITE; i++) {
            keys.add(RowChange.delete(TABLE, key(2 * ((long) write * KEYS_PER_WRITE + i))));
        }
        recent.add(new CommitPoint(write), keys.build(true));
    }

    private static KeysRead read(long key, long point) {
        var reads = new KeysRead.Builder();
        reads.add(new Write.KeyRead(TABLE, key(key), new CommitPoint(point)));
        return reads.build();
    }

    private static KeysRead unlisted(KeyBounds bounds, long point) {
        return new KeysRead(
                List.of(new KeysRead.OfTable(bounds, new CommitPoint(point), false)), new long[0], new long[0]);
    }

    private static byte[] key(long number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    }
}
