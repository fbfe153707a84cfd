package dev.shunt.engine.shard;

import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.exchange.Section;
import dev.shunt.engine.exchange.Sums;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.store.Operator;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The partial aggregates that one fill has sent to one shard's groups, and that are not applied yet.
 *
 * <p>Each piece of a scan meets most groups again. Applied at once, it would have them all read, written, checkpointed
 * and passed downstream again. So the partial aggregates are kept packed, in buckets by key, until the scan ends, and then each
 * group takes all of its own together. They lie in the shard's state, so a checkpoint holds them with their cursor.
 *
 * <p>Safety: partial aggregates add up in any order, and nobody reads a fill's accumulators until all spools are empty. The
 * input's live changes queue in the same buckets, so a row is not retracted before it was given. Partial aggregates name
 * accumulators by position, which holds because a store does not change while it has an unfinished fill.
 */
final class Spool {
    /** Few enough for a piece's part of a bucket to be worth an entry, and enough for an epoch to drain whole ones. */
    private static final int BUCKETS = 128;

    /** Fewer partial aggregates are applied at once, unless others are waiting. */
    private static final int FEWEST_PARTIALS = 8;

    /** Once so much of a piece has been added up, the rest is only if that halved it. */
    private static final int BYTES_JUDGED = 64 << 10;

    /** What writing a group and passing it on counts for in a fill's budget. */
    private static final int ROWS_FOR_A_GROUP = 3;

    /** The number of appends so far. It follows the chunks, whose keys are a bucket and then that number. */
    private static final byte[] APPENDS = {(byte) BUCKETS};

    private final ShardState state;
    private final SpaceReconciler spaces;
    private final StoreId store;
    private final int fill;

    Spool(ShardState state, SpaceReconciler spaces, StoreId store, int fill) {
        this.state = state;
        this.spaces = spaces;
        this.store = store;
        this.fill = fill;
    }

    static boolean isWorthStarting(int partials) {
        return partials >= FEWEST_PARTIALS;
    }

    boolean isEmpty() {
        return spaces.spool(store, fill).isEmpty();
    }

    /** {@code condenser} is present if the partial aggregates are going to stay, and should be added up where that pays. */
    void append(List<Section> sections, Optional<Operator> condenser) {
        if (sections.isEmpty()) {
            return;
        }
        int space = spaces.spool(store, fill).orElseGet(() -> spaces.addSpool(store, fill));
        byte[] stored = state.get(space, APPENDS);
        long appends = stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
        state.put(
                space,
                APPENDS.clone(),
                ByteBuffer.allocate(Long.BYTES).putLong(appends + 1).array());
        byte[][] chunks = sort(sections);
        condenser.ifPresent(operator -> condense(chunks, operator));
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            if (chunks[bucket].length > 0) {
                byte[] key = ByteBuffer.allocate(1 + Long.BYTES)
                        .put((byte) bucket)
                        .putLong(appends)
                        .array();
                state.put(space, key, chunks[bucket]);
            }
        }
    }

    /**
     * A sender meets each of very many groups too seldom to add its rows up, but a receiver gets those of all senders for
     * only its own groups. What is not saved here is written to every replica, and compacted there.
     */
    private static void condense(byte[][] chunks, Operator operator) {
        long before = 0;
        long after = 0;
        for (int bucket = 0; bucket < BUCKETS && (before < BYTES_JUDGED || 2 * after < before); bucket++) {
            var sums = new Sums(operator, 0);
            sums.add(chunks[bucket]);
            before += chunks[bucket].length;
            chunks[bucket] = sums.pack();
            after += chunks[bucket].length;
        }
    }

    private static byte[][] sort(List<Section> sections) {
        int expectedBytes = (int) (sections.stream().mapToLong(Section::length).sum() * 5 / 4 / BUCKETS);
        ByteWriter[] chunks = new ByteWriter[BUCKETS];
        Arrays.setAll(chunks, _ -> new ByteWriter(expectedBytes));
        for (Section section : sections) {
            ByteReader reader = section.reader();
            while (reader.hasRemaining()) {
                int start = reader.position();
                int keyLength = reader.readVarInt();
                // The high bits, as the table that adds up a bucket goes by the low ones.
                int bucket = (Keys.hash(section.bytes(), reader.position(), keyLength) >>> 24) % BUCKETS;
                reader.skip(keyLength);
                reader.skip(reader.readVarInt());
                chunks[bucket].writeBytes(section.bytes(), start, reader.position() - start);
            }
        }
        return Arrays.stream(chunks).map(ByteWriter::toByteArray).toArray(byte[][]::new);
    }

    /**
     * Moves partial aggregates to the sums, a whole bucket at a time, and returns how much of the budget that took.
     *
     * @param bulk how many partial aggregates count as one row
     * @param freeBytes how much to move on top of the budget, so that the spool shrinks however fast it is added to
     */
    long drain(Sums sums, long budget, int bulk, long freeBytes) {
        int space = spaces.spool(store, fill).orElseThrow();
        List<byte[]> drained = new ArrayList<>();
        long spent = 0;
        long free = freeBytes;
        boolean hasMore;
        try (StateReader.Entries chunks = state.scan(space, Keys.EMPTY, Keys.EMPTY)) {
            while ((hasMore = chunks.next() && chunks.key().length > APPENDS.length)
                    && (spent < budget || chunks.key()[0] == drained.getLast()[0])) {
                byte[] chunk = chunks.value();
                int groups = sums.entries();
                long rows = Math.ceilDiv(sums.add(chunk), bulk) + (long) ROWS_FOR_A_GROUP * (sums.entries() - groups);
                spent += free > 0 ? 0 : rows;
                free -= chunk.length;
                drained.add(chunks.key());
            }
        }
        if (hasMore) {
            drained.forEach(key -> state.delete(space, key));
        } else {
            spaces.dropSpool(store, fill);
        }
        return spent;
    }
}
