package dev.shunt.engine.changelog;

import dev.shunt.database.ChangePosition;
import dev.shunt.database.Changelog;
import dev.shunt.value.RowCursor;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Merges changes by point, version, sign and shard: first those of a node's shards, and then those of the nodes. So their order does not
 * depend on who leads which shard, and a reader can go on from the middle of a position.
 */
public final class MergedChanges implements RowCursor {
    // The columns of a change on its way to the gateway.
    static final int POINT = 0;
    static final int VERSION = 1;
    static final int SIGN = 2;
    static final int SHARD = 3;
    static final int COPIES = 4;
    static final int VALUES = 5;

    private record Waiting(Object[] row, RowCursor rest) {}

    private final List<? extends RowCursor> inputs;
    private final PriorityQueue<Waiting> waiting = new PriorityQueue<>((one, other) -> compare(one.row, other.row));
    private RowCursor current;
    private boolean started;

    public MergedChanges(List<? extends RowCursor> inputs) {
        this.inputs = inputs;
    }

    /** The next one as readers get it, or null. */
    public Changelog.Delta nextDelta() {
        Object[] row = next();
        return row == null
                ? null
                : new Changelog.Delta(
                        new ChangePosition((Long) row[VERSION], (Long) row[POINT]),
                        (Long) row[SIGN] * (Long) row[COPIES],
                        Arrays.copyOfRange(row, VALUES, row.length));
    }

    @Override
    public Object[] next() {
        if (!started) {
            started = true;
            inputs.forEach(input -> offer(input.next(), input));
        }
        Object[] row = current == null ? null : current.next();
        if (row != null && (waiting.isEmpty() || compare(row, waiting.peek().row) < 0)) {
            return row;
        }
        offer(row, current);
        Waiting first = waiting.poll();
        current = first == null ? null : first.rest;
        return first == null ? null : first.row;
    }

    private void offer(Object[] row, RowCursor rest) {
        if (row != null) {
            waiting.add(new Waiting(row, rest));
        }
    }

    private static int compare(Object[] one, Object[] other) {
        int order = 0;
        for (int column = POINT; column <= SHARD && order == 0; column++) {
            order = Long.compare((Long) one[column], (Long) other[column]);
        }
        return order;
    }

    @Override
    public void close() {
        inputs.forEach(RowCursor::close);
    }
}
