package dev.shunt.engine.table;

import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.Keys;
import dev.shunt.storage.StateReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads one shard's rows of a table. For one thread. */
public final class TableReader {
    final TableSpaces spaces;
    private final Store.Table table;
    private final StateReader state;
    private Block lastBlock;
    private long lastNumber;

    /** The keys, from one index up to another, that one listing covers. */
    record Part(Listing listing, int from, int until) {}

    public TableReader(Store.Table table, StateReader state) {
        this.table = table;
        this.spaces = TableSpaces.of(table.id());
        this.state = state;
    }

    /** The rows of these keys, in their order, with null for those absent. */
    public byte[][] getAll(List<byte[]> keys) {
        int[] order = KeyOrder.of(keys);
        List<byte[]> sorted = Arrays.stream(order).mapToObj(keys::get).toList();
        var rows = new byte[order.length][];
        for (Part part : divide(sorted)) {
            byte[][] found = getAll(part.listing, sorted.subList(part.from, part.until));
            for (int index = 0; index < found.length; index++) {
                rows[order[part.from + index]] = found[index];
            }
        }
        return rows;
    }

    /** The same for ascending keys that one listing covers. */
    byte[][] getAll(Listing listing, List<byte[]> keys) {
        var rows = new byte[keys.size()][];
        byte[] filter = listing.filtered() ? state.get(spaces.filters(), listing.blockKey()) : null;
        for (int index = 0; index < rows.length && listing.mayHold(keys.get(index)); index++) {
            byte[] key = keys.get(index);
            byte[] pending = listing.pending() == 0 ? null : state.get(spaces.pending(), listing.pendingKey(key));
            if (pending != null) {
                rows[index] = pending.length == 0 ? null : pending;
            } else if (filter == null || KeyFilter.admits(filter, key)) {
                Block block = block(listing);
                int row = block.find(key, 0);
                rows[index] = row < 0 ? null : block.row(row);
            }
        }
        return rows;
    }

    /** Finds the listings that cover some ascending keys. */
    List<Part> divide(List<byte[]> keys) {
        var parts = new ArrayList<Part>();
        for (int from = 0, until = 0; from < keys.size(); from = until) {
            Listing listing;
            try (StateReader.Entries directory = directoryFrom(keys.get(from))) {
                listing = directory.next() ? Listing.decode(directory.key(), directory.value()) : Listing.NONE;
            }
            while (until < keys.size() && !listing.endsBefore(keys.get(until))) {
                until++;
            }
            parts.add(new Part(listing, from, until));
        }
        return parts;
    }

    StateReader.Entries directoryFrom(byte[] key) {
        return state.scan(spaces.directory(), Listing.PREFIX, Listing.positionOf(key));
    }

    /** The rows whose keys start with {@code prefix} and are at least {@code from}, a block at a time. */
    public MergedBlocks scan(byte[] prefix, byte[] from) {
        return new MergedBlocks(this, prefix, Arrays.compareUnsigned(from, prefix) > 0 ? from : prefix);
    }

    /** All the rows of the block that an entry of the directory lists. */
    public MergedBlock merged(byte[] position, byte[] value) {
        return merged(Listing.decode(position, value), Keys.EMPTY, Keys.EMPTY);
    }

    /** At least as many as {@link #merged} would give. */
    public static int mostRows(byte[] position, byte[] value) {
        Listing listing = Listing.decode(position, value);
        return listing.rows() + listing.pending();
    }

    /** {@code from} starts with {@code prefix}. */
    MergedBlock merged(Listing listing, byte[] prefix, byte[] from) {
        if (!listing.mayHold(from)) {
            return new MergedBlock(null, 0, 0, List.of());
        }
        Block block = block(listing, prefix.length == 0);
        byte[] beyond = Keys.beyond(prefix);
        return new MergedBlock(
                block,
                block.ceiling(from),
                beyond == null ? block.size() : block.ceiling(beyond),
                pending(listing, prefix, from));
    }

    /** Null if the listing has none. */
    Block block(Listing listing) {
        return block(listing, false);
    }

    /** A sweep reads each block once, and would only push the others out of the cache. */
    private byte[] blockBytes(Listing listing, boolean sweeping) {
        return sweeping
                ? state.get(spaces.blocks(), listing.blockKey())
                : state.getImmutable(spaces.blocks(), listing.number(), bytes -> bytes);
    }

    private Block block(Listing listing, boolean sweeping) {
        if (listing.rows() > 0 && (lastBlock == null || lastNumber != listing.number())) {
            lastBlock = new Block(blockBytes(listing, sweeping), table.keyColumns());
            lastNumber = listing.number();
        }
        return listing.rows() > 0 ? lastBlock : null;
    }

    List<RowChange> pending(Listing listing, byte[] prefix, byte[] from) {
        var changes = new ArrayList<RowChange>();
        if (listing.pending() > 0) {
            try (StateReader.Entries entries =
                    state.scan(spaces.pending(), listing.pendingKey(prefix), listing.pendingKey(from))) {
                while (entries.next()) {
                    changes.add(new RowChange(table.id(), Listing.primaryKey(entries.key()), entries.value()));
                }
            }
        }
        return changes;
    }
}
