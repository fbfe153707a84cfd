package dev.shunt.sources.sink;

import java.util.function.ToDoubleFunction;

/** Keeps the filling of new columns to their migration's {@code --cpu-share}. At a quarter, it rests 3 s after a step of 1 s. */
public final class FillPace {
    private final ToDoubleFunction<String> shareByTable;
    private long restsUntil = System.nanoTime();

    public FillPace(ToDoubleFunction<String> shareByTable) {
        this.shareByTable = shareByTable;
    }

    public boolean isResting() {
        return System.nanoTime() - restsUntil < 0;
    }

    public void workedOn(Target table, long sinceNanos) {
        restsUntil = sinceNanos + (long) ((System.nanoTime() - sinceNanos) / shareByTable.applyAsDouble(table.name()));
    }
}
