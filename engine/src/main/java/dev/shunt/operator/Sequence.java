package dev.shunt.operator;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Cursors, one after another. Each is opened only when the one before it has ended. */
public final class Sequence<T> implements BatchCursor {
    private final Iterator<T> rest;
    private final Function<T, BatchCursor> opener;
    private BatchCursor current = () -> null;

    private Sequence(Iterator<T> rest, Function<T, BatchCursor> opener) {
        this.rest = rest;
        this.opener = opener;
    }

    public static <T> BatchCursor of(Iterable<T> items, Function<T, BatchCursor> opener) {
        return new Sequence<>(items.iterator(), opener);
    }

    public static BatchCursor inTurn(Supplier<BatchCursor> first, Supplier<BatchCursor> second) {
        return of(List.of(first, second), Supplier::get);
    }

    @Override
    public WeightedBatch next() {
        WeightedBatch rows = current.next();
        while (rows == null && rest.hasNext()) {
            current = opener.apply(rest.next());
            rows = current.next();
        }
        if (rows == null) {
            current = () -> null;
        }
        return rows;
    }
}
