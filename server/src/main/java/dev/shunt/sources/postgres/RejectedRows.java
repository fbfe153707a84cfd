package dev.shunt.sources.postgres;

import dev.shunt.database.ScratchMap;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The rows whose last version was rejected, in the tables that this run has replaced. The log keeps only a few hundred, and beyond
 * that trusts no row. This has them all, so that a table which is full of them is not copied again and again.
 */
final class RejectedRows implements AutoCloseable {
    /** A map cannot remove a key. No rejected row has this, as some column is always blamed. */
    private static final byte[] WHOLE = {};

    private final Sink sink;
    private final Set<Integer> known = new HashSet<>();
    /** By table and key, the columns whose values on the server cannot be read. */
    private final Map<Integer, ScratchMap> blamed = new HashMap<>();

    RejectedRows(Sink sink) {
        this.sink = sink;
    }

    /** Says that the table has been emptied. */
    void clear(Target table) {
        known.add(table.id());
        Optional.ofNullable(blamed.remove(table.id())).ifPresent(ScratchMap::close);
    }

    boolean areKnownIn(Target table) {
        return known.contains(table.id());
    }

    /** Does nothing if the key is unreadable too, as no row then has it. */
    void add(Target table, Supplier<Object[]> keyRow, BitSet columns) {
        try {
            if (areKnownIn(table)) {
                byte[] key = table.delete(keyRow.get()).key();
                blamed.computeIfAbsent(table.id(), _ -> sink.scratchMap()).put(key, columns.toByteArray());
            }
        } catch (Unreadable _) {
            // The record is rejected all the same.
        }
    }

    /** Says that the table has all the large values of the row with this key. */
    void remove(Target table, byte[] key) {
        if (!blamedIn(table, key).isEmpty()) {
            blamed.get(table.id()).put(key, WHOLE);
        }
    }

    /** Empty if the row is not among these. */
    BitSet blamedIn(Target table, byte[] key) {
        return BitSet.valueOf(Optional.ofNullable(blamed.get(table.id()))
                .map(rows -> rows.get(key))
                .orElse(WHOLE));
    }

    @Override
    public void close() {
        blamed.values().forEach(ScratchMap::close);
    }
}
