package dev.shunt.rehearsal;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.query.operator.Cursors;
import dev.shunt.value.Lists;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;

/**
 * A version that is not live yet, read within an allowance. No view of it has stopped, as its stores are the new ones.
 *
 * @param complete the stores that have all their rows at the snapshot's point. Reading another throws
 * @param order if present, it shuffles the rows of each scan
 * @param wantsAllRows whether its queries are read to their end
 */
record BoundedSnapshot(
        Snapshot snapshot, Set<StoreId> complete, ScanAllowance allowance, Optional<Random> order, boolean wantsAllRows)
        implements Snapshot {
    @Override
    public RowCursor scan(Flow flow, List<Object> keyPrefix) {
        if (!flow.source().stores().allMatch(complete::contains)) {
            throw new SqlException(SqlState.NOT_IN_PREREQUISITE_STATE, "it reads a store that is not there yet");
        }
        if (wantsAllRows && keyPrefix.isEmpty()) {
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

    @Override
    public Optional<Freeze> freeze() {
        return Optional.empty();
    }

    /** Their stores are not among the complete. */
    @Override
    public List<SetAside> setAside() {
        return List.of();
    }

    @Override
    public Catalog catalog() {
        return snapshot.catalog();
    }

    @Override
    public List<RowFailure> failures() {
        return snapshot.failures();
    }

    @Override
    public Store store(StoreId id) {
        return snapshot.store(id);
    }

    @Override
    public CommitPoint point() {
        return snapshot.point();
    }

    @Override
    public void close() {}
}
