package dev.shunt.engine.program;

import dev.shunt.dataflow.Dataflow;
import java.util.List;

/** Names a backfill for good: its store, and the least of its inputs' fills, or else of those of the backfills that it awaits. */
public record BackfillId(int store, int fill) implements Comparable<BackfillId> {
    public static List<BackfillId> allIn(Dataflow dataflow) {
        return new BackfillOrder(dataflow.stores()).ids();
    }

    public long number() {
        return (long) store << Integer.SIZE | fill;
    }

    @Override
    public int compareTo(BackfillId other) {
        return Long.compare(number(), other.number());
    }
}
