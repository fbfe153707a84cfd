package dev.shunt.session.transaction;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Some rows of one table, at a point that no epoch has reached yet: the published ones, under the changes since. It shows no others. */
public final class KeyedSnapshot implements SnapshotOver {
    private final NamedRows rows;
    private final Database.LatestRows found;
    private final Map<byte[], RowChange> changes = new TreeMap<>(Arrays::compareUnsigned);

    KeyedSnapshot(NamedRows rows, Database.LatestRows found) {
        this.rows = rows;
        this.found = found;
        found.changes().forEach(this::apply);
    }

    /** Later scans show the change. */
    void apply(RowChange change) {
        if (change.table().equals(rows.table().store().id())) {
            changes.put(change.key(), change);
        }
    }

    @Override
    public Snapshot base() {
        return found.published();
    }

    @Override
    public CommitPoint point() {
        return found.point();
    }

    @Override
    public RowCursor scan(Flow flow, List<Object> keyPrefix) {
        Store.Table table = rows.table().store();
        if (!flow.source().equals(new Source.Stored(table.id()))) {
            throw new IllegalArgumentException("Only " + table.id() + " can be read, and not " + flow.source());
        }
        byte[] prefix = KeyCodec.encode(keyPrefix);
        var changed = new ArrayDeque<Object[]>();
        var unchanged = new ArrayList<List<Object>>();
        var reader = new WrittenRowReader(table, flow);
        for (Map.Entry<byte[], List<Object>> key : rows.keys().tailMap(prefix).entrySet()) {
            if (!OwnRows.startsWith(key.getKey(), prefix)) {
                break;
            }
            RowChange change = changes.get(key.getKey());
            if (change == null) {
                unchanged.add(key.getValue());
            } else if (!change.deletes()) {
                reader.read(change.row()).ifPresent(changed::add);
            }
        }
        var scans = new ArrayDeque<RowCursor>();
        unchanged.forEach(key -> scans.add(base().scan(flow, key)));
        return new Scan(changed, scans);
    }

    private record Scan(ArrayDeque<Object[]> changed, ArrayDeque<RowCursor> published) implements RowCursor {
        @Override
        public Object[] next() {
            for (; !published.isEmpty(); published.remove().close()) {
                Object[] row = published.element().next();
                if (row != null) {
                    return row;
                }
            }
            return changed.poll();
        }

        @Override
        public void close() {
            published.forEach(RowCursor::close);
        }
    }
}
