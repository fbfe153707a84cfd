package dev.shunt.engine.table;

import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.Keys;
import dev.shunt.storage.ShardState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Applies one epoch's writes to one shard's rows of a table. Of several to one key, the last counts. */
public final class TableWriter {
    /**
     * A block is replaced once it has a pending change for every so many rows. So a write has at most this many rows
     * packed again on its account, and a scan finds at most this part of a table loose.
     */
    private static final int ROWS_FOR_A_CHANGE = 8;

    /** Wide rows make blocks of fewer, as a read by key fetches the whole block. */
    private static final int BLOCK_BYTES = 48 << 10;

    private final ShardState state;
    private final TableReader reader;
    private final TableSpaces spaces;
    private final int blockRows;

    public TableWriter(Store.Table table, ShardState state, int blockRows) {
        this.blockRows = blockRows;
        this.state = state;
        this.reader = new TableReader(table, state);
        this.spaces = reader.spaces;
    }

    /** Writes without reading the old rows, and returns to how many keys. */
    public int overwrite(List<RowChange> writes) {
        List<RowChange> latest = latest(writes);
        for (TableReader.Part part : reader.divide(keysOf(latest))) {
            store(part.listing(), latest.subList(part.from(), part.until()), false);
        }
        return latest.size();
    }

    /** Tells {@code observer} of each write that changes a row, with the old row or null, and returns their number. */
    public int write(List<RowChange> writes, BiConsumer<RowChange, byte[]> observer) {
        List<RowChange> latest = latest(writes);
        List<byte[]> keys = keysOf(latest);
        int changed = 0;
        for (TableReader.Part part : reader.divide(keys)) {
            byte[][] old = reader.getAll(part.listing(), keys.subList(part.from(), part.until()));
            var effective = new ArrayList<RowChange>(old.length);
            boolean missed = false;
            for (int index = 0; index < old.length; index++) {
                RowChange write = latest.get(part.from() + index);
                missed |= old[index] == null && part.listing().mayHold(write.key());
                if (!Arrays.equals(old[index], write.deletes() ? null : write.row())) {
                    effective.add(write);
                    observer.accept(write, old[index]);
                }
            }
            if (!effective.isEmpty()) {
                store(part.listing(), effective, missed);
                changed += effective.size();
            }
        }
        return changed;
    }

    private static List<RowChange> latest(List<RowChange> writes) {
        List<byte[]> keys = keysOf(writes);
        int[] order = KeyOrder.of(keys);
        var latest = new ArrayList<RowChange>(order.length);
        for (int place = 0; place < order.length; place++) {
            if (place + 1 == order.length || !Arrays.equals(keys.get(order[place]), keys.get(order[place + 1]))) {
                latest.add(writes.get(order[place]));
            }
        }
        return latest;
    }

    private static List<byte[]> keysOf(List<RowChange> changes) {
        return changes.stream().map(RowChange::key).toList();
    }

    /** {@code missed} if a key was sought in the block in vain, so that more are likely to be. */
    private void store(Listing listing, List<RowChange> changes, boolean missed) {
        int pending = listing.pending() + changes.size();
        if (pending > listing.rows() / ROWS_FOR_A_CHANGE) {
            fold(listing, changes);
            return;
        }
        changes.forEach(change -> state.put(spaces.pending(), listing.pendingKey(change.key()), change.row()));
        if (missed && !listing.filtered()) {
            state.put(spaces.filters(), listing.blockKey(), KeyFilter.of(reader.block(listing)));
        }
        byte[] last = changes.getLast().key();
        list(new Listing(
                listing.fence(),
                listing.number(),
                listing.rows(),
                pending,
                missed || listing.filtered(),
                listing.mayHold(last) ? listing.greatest() : last));
    }

    private void fold(Listing listing, List<RowChange> changes) {
        List<RowChange> pending = reader.pending(listing, Keys.EMPTY, Keys.EMPTY);
        var all = new ArrayList<>(pending);
        all.addAll(changes);
        var merged =
                new MergedBlock(reader.block(listing), 0, listing.rows(), pending.isEmpty() ? changes : latest(all));
        pending.forEach(change -> state.delete(spaces.pending(), listing.pendingKey(change.key())));
        if (listing.rows() > 0) {
            state.delete(spaces.blocks(), listing.blockKey());
        }
        if (listing.filtered()) {
            state.delete(spaces.filters(), listing.blockKey());
        }
        if (merged.size() == 0) {
            state.delete(spaces.directory(), listing.position());
        } else {
            replace(listing, merged);
        }
    }

    /** The last block is cut into full ones and a rest, as a table mostly grows at its end. Others are cut evenly. */
    private void replace(Listing listing, MergedBlock merged) {
        int size = merged.size();
        int full = Math.clamp((long) BLOCK_BYTES * size / Math.max(1, merged.bytes()), 1, blockRows);
        int blocks = Math.ceilDiv(size, full);
        int rows = listing.fence() == null ? full : Math.ceilDiv(size, blocks);
        long number = takeNumbers(blocks);
        for (int from = 0; from < size; from += rows) {
            int until = Math.min(size, from + rows);
            byte[] greatest = merged.key(until - 1);
            var made =
                    new Listing(until == size ? listing.fence() : greatest, number++, until - from, 0, false, greatest);
            state.put(spaces.blocks(), made.blockKey(), merged.pack(from, until));
            list(made);
        }
    }

    /** No number is used twice, so a read of pending changes never wades through those deleted with an older block. */
    private long takeNumbers(int count) {
        byte[] stored = state.get(spaces.blocks(), Keys.EMPTY);
        long first = stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
        state.put(
                spaces.blocks(),
                Keys.EMPTY,
                ByteBuffer.allocate(Long.BYTES).putLong(first + count).array());
        return first;
    }

    private void list(Listing listing) {
        state.put(spaces.directory(), listing.position(), listing.encode());
    }
}
