package dev.shunt.session.transaction;

import dev.shunt.database.ShardWork;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A snapshot in which base tables show a transaction's uncommitted changes, and views do not.
 *
 * <p>A view that is computed on read scans the same store as its table. Were that store patched, such views would show
 * the changes and stored views would not. So each changed table is given an alias of its store, and only that is patched.
 */
final class OwnWritesSnapshot implements SnapshotOver {
    private final Snapshot committed;
    private final Map<StoreId, OwnRows> ownRows;
    private final long horizon;
    private final Map<StoreId, Store.Table> storeByAlias = new HashMap<>();
    private final Catalog catalog;

    OwnWritesSnapshot(Snapshot committed, List<Catalog.Writable> tables, Map<StoreId, OwnRows> ownRows, long horizon) {
        this.committed = committed;
        this.ownRows = ownRows;
        this.horizon = horizon;
        var relations = new HashMap<>(committed.catalog().relations());
        for (Catalog.Writable table : tables) {
            String name = table.definition().name();
            if (!table.equals(committed.catalog().tables().get(name))) {
                throw new RedefinedException();
            }
            if (ownRows.containsKey(table.store().id())) {
                relations.put(name, aliased(relations.get(name), table.store()));
            }
        }
        catalog = committed.catalog().withRelations(relations);
    }

    private Catalog.Readable aliased(Catalog.Readable table, Store.Table store) {
        // Real stores are never numbered below zero.
        var alias = new StoreId(-1 - store.id().number());
        storeByAlias.put(alias, store);
        List<Flow> flows = table.flows().stream()
                .map(flow -> new Flow(new Source.Stored(alias), flow.filter(), flow.columns(), flow.copies()))
                .toList();
        return new Catalog.Readable(table.fields(), flows, table.checks());
    }

    @Override
    public Snapshot base() {
        return committed;
    }

    @Override
    public Catalog catalog() {
        return catalog;
    }

    @Override
    public Store store(StoreId id) {
        Store.Table store = storeByAlias.get(id);
        return store == null ? committed.store(id) : new Store.Table(id, store.keyColumns(), store.missingValues());
    }

    @Override
    public RowCursor scan(Flow flow, List<Object> keyPrefix) {
        if (flow.source() instanceof Source.Stored(StoreId id) && storeByAlias.containsKey(id)) {
            return new PatchedScan(storeByAlias.get(id), flow, keyPrefix);
        }
        return committed.scan(flow, keyPrefix);
    }

    /** No index has the transaction's own rows. */
    @Override
    public List<String> indexesOf(String name) {
        return catalog.relations().get(name).stores().anyMatch(storeByAlias::containsKey)
                ? List.of()
                : committed.indexesOf(name);
    }

    @Override
    public Optional<RowCursor> scan(Flow flow, List<Object> keyPrefix, ShardWork work) {
        return flow.source().stores().anyMatch(storeByAlias::containsKey)
                ? Optional.empty()
                : committed.scan(flow, keyPrefix, work);
    }

    /** The committed rows whose keys the transaction has not changed, then its own rows. A table's row counts once. */
    private final class PatchedScan implements RowCursor {
        private final OwnRows changes;
        private final int width;
        private final Iterator<Object[]> written;

        /** The flow's columns, followed by the key. */
        private final RowCursor stored;

        private boolean storedEnded;

        PatchedScan(Store.Table store, Flow flow, List<Object> keyPrefix) {
            changes = ownRows.get(store.id());
            width = flow.columns().size();
            written = changes.rows(KeyCodec.encode(keyPrefix), horizon)
                    .map(Map.Entry::getValue)
                    .map(new WrittenRowReader(store, flow)::read)
                    .flatMap(Optional::stream)
                    .iterator();
            var withKey = new ArrayList<>(flow.columns());
            for (int slot : store.keyColumns()) {
                withKey.add(new Expression.Column(
                        slot, store.missingValues().get(slot).type()));
            }
            stored = committed.scan(
                    new Flow(new Source.Stored(store.id()), flow.filter(), withKey, flow.copies()), keyPrefix);
        }

        @Override
        public Object[] next() {
            while (!storedEnded) {
                Object[] row = stored.next();
                if (row == null) {
                    storedEnded = true;
                } else if (changes.latest(KeyCodec.encode(Arrays.copyOfRange(row, width, row.length)), horizon)
                        == null) {
                    return Arrays.copyOf(row, width);
                }
            }
            return written.hasNext() ? written.next() : null;
        }

        @Override
        public void close() {
            stored.close();
        }
    }
}
