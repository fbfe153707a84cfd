package dev.shunt.rehearsal;

import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.query.operator.Cursors;
import dev.shunt.value.Lists;
import dev.shunt.value.RowCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/**
 * Scans of a snapshot that pay for each stored row from an allowance.
 *
 * @param order if present, it shuffles the rows of each scan
 */
record BoundedScans(Snapshot snapshot, ScanAllowance allowance, Optional<Random> order, Use use)
        implements NextSnapshot.Scans {
    enum Use {
        FIRST_ROWS,
        /** Its queries are read to their end. */
        ALL_ROWS,
        /** So are these, but the tables are known to be large. A scan without a key fails at once. */
        BY_KEY
    }

    @Override
    public RowCursor scan(Flow flow, List<Object> keyPrefix) {
        if (use == Use.BY_KEY && keyPrefix.isEmpty()) {
            throw ScanAllowance.exceeded();
        }
        if (use == Use.ALL_ROWS && keyPrefix.isEmpty()) {
            allowance.checkWhole(flow.source());
        }
        RowCursor rows = counted(flow, keyPrefix);
        return order.map(random -> shuffled(rows, random)).orElse(rows);
    }

    /** The filter travels as a last column. Were the shards to apply it, they could go through any number of rows unseen. */
    private RowCursor counted(Flow flow, List<Object> keyPrefix) {
        Runnable pay = allowance.open(
                flow.source(),
                !keyPrefix.isEmpty(),
                rows -> flow.source() instanceof Source.LookedUp lookups
                        && hasMoreThan(rows, lookups.rows().store()));
        int width = flow.columns().size();
        List<Expression> columns = Lists.concatenate(flow.columns(), List.of(flow.filter()));
        RowCursor all = snapshot.scan(new Flow(flow.source(), Expression.TRUE, columns, flow.copies()), keyPrefix);
        return Cursors.of(
                () -> {
                    for (Object[] row = all.next(); row != null; row = all.next()) {
                        pay.run();
                        if (Boolean.TRUE.equals(row[width])) {
                            return Arrays.copyOf(row, width);
                        }
                    }
                    return null;
                },
                List.of(all));
    }

    private boolean hasMoreThan(long most, StoreId store) {
        var bare = new Flow(new Source.Stored(store), Expression.TRUE, List.of(), Expression.ONE);
        try (RowCursor rows = snapshot.scan(bare, List.of())) {
            long count = 0;
            while (count <= most && rows.next() != null) {
                count++;
            }
            return count > most;
        }
    }

    private static RowCursor shuffled(RowCursor cursor, Random random) {
        var all = new ArrayList<Object[]>();
        try (cursor) {
            for (Object[] row = cursor.next(); row != null; row = cursor.next()) {
                all.add(row);
            }
        }
        Collections.shuffle(all, random);
        Iterator<Object[]> rows = all.iterator();
        return Cursors.of(() -> rows.hasNext() ? rows.next() : null, List.of());
    }
}
