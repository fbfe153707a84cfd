package dev.shunt.engine.program;

/** Names a backfill for good: its store, and the least of its inputs' fills. */
public record BackfillId(int store, int fill) implements Comparable<BackfillId> {
    public long number() {
        return (long) store << Integer.SIZE | fill;
    }

    @Override
    public int compareTo(BackfillId other) {
        return Long.compare(number(), other.number());
    }
}
