package dev.shunt.engine.shard;

import dev.shunt.engine.exchange.Section;
import dev.shunt.engine.exchange.Sums;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.List;

/**
 * A queue of packed partial aggregates in a shard's state, so that it may outgrow the memory. It has a space only while it holds
 * something. Partial aggregates name accumulators by position, which holds because a store does not change during its backfill.
 */
final class ChangeBuffer {
    private static final int ENTRY_BYTES = 32 << 10;

    private static final int CHANGES_FOR_AN_ENTRY = 16;

    private final ShardState state;
    private final SpaceReconciler spaces;
    private int space;
    private long first;
    private long end;

    ChangeBuffer(ShardState state, SpaceReconciler spaces) {
        this.state = state;
        this.spaces = spaces;
    }

    /** Reads what {@link #writeTo} wrote. */
    ChangeBuffer(ShardState state, SpaceReconciler spaces, ByteReader in) {
        this(state, spaces);
        space = in.readInt();
        first = in.readVarLong();
        end = in.readVarLong();
    }

    void writeTo(ByteWriter out) {
        out.writeInt(space);
        out.writeVarLong(first);
        out.writeVarLong(end);
    }

    /** 0 while it is empty. */
    int space() {
        return space;
    }

    boolean isEmpty() {
        return space == 0;
    }

    void append(List<Section> sections) {
        var entry = new ByteWriter();
        for (Section section : sections) {
            entry.writeBytes(section.bytes(), section.offset(), section.length());
            if (entry.size() >= ENTRY_BYTES) {
                put(entry);
            }
        }
        if (entry.size() > 0) {
            put(entry);
        }
    }

    private void put(ByteWriter entry) {
        space = space == 0 ? spaces.create() : space;
        state.put(space, StateReader.keyOf(end++), entry.toByteArray());
        entry.reset();
    }

    /**
     * Moves the oldest changes to the sums, and returns how much of the budget that took. An entry of the store counts once
     * however many changes it gets, but for a little each.
     *
     * @param freeBytes how much to move on top of the budget
     */
    long drain(long freeBytes, long budget, Sums sums) {
        long spent = 0;
        for (long free = freeBytes; first < end && spent < budget; ) {
            byte[] entry = state.get(space, StateReader.keyOf(first++));
            int before = sums.entries();
            long rows = sums.add(entry);
            spent += free > 0 ? 0 : sums.entries() - before + Math.ceilDiv(rows, CHANGES_FOR_AN_ENTRY);
            free -= entry.length;
        }
        if (first == end && space != 0) {
            state.drop(space);
            space = 0;
        }
        return spent;
    }
}
