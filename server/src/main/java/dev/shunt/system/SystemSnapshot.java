package dev.shunt.system;

import dev.shunt.algebra.Relation;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.database.Snapshot;
import dev.shunt.database.StaleTable;
import dev.shunt.database.UncopiedTable;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.query.QueryRunner;
import dev.shunt.query.operator.Cursors;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.value.RowCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A snapshot with the system relations added, for one statement. Each is worked out when it is first read. */
public final class SystemSnapshot implements Snapshot {
    private final Snapshot data;
    private final QueryRunner runner;
    private final Catalog catalog;
    private final ClusterTables facts;
    private final Map<String, List<Object[]>> known = new HashMap<>();
    private long keptBytes;

    /** {@code database} checks the user's role. What {@code unguarded} answers is shown only as far as the viewer may see it. */
    public SystemSnapshot(
            Snapshot data,
            Database database,
            Database unguarded,
            Viewer viewer,
            SessionState session,
            QueryRunner runner) {
        this.data = data;
        this.runner = runner;
        catalog = SystemCatalog.beside(data.catalog());
        facts = new ClusterTables(
                new CatalogTables(viewer.partOf(data.catalog())), database, unguarded, viewer, session);
    }

    @Override
    public CommitPoint point() {
        return data.point();
    }

    @Override
    public Catalog catalog() {
        return catalog;
    }

    @Override
    public Store store(StoreId id) {
        return SystemCatalog.nameOf(id).isPresent() ? new Store.Table(id, List.of(), List.of()) : data.store(id);
    }

    @Override
    public List<RowFailure> failures() {
        return data.failures();
    }

    @Override
    public List<SetAside> setAside() {
        return data.setAside();
    }

    @Override
    public List<UncopiedTable> uncopiedTables() {
        return data.uncopiedTables();
    }

    @Override
    public List<StaleTable> staleTables() {
        return data.staleTables();
    }

    @Override
    public Optional<Long> secondsLate() {
        return data.secondsLate();
    }

    @Override
    public Set<String> outdatedViews() {
        return data.outdatedViews();
    }

    @Override
    public Optional<Long> unreadyHoldOf(String name) {
        return data.unreadyHoldOf(name);
    }

    @Override
    public Optional<Freeze> freeze() {
        return data.freeze();
    }

    @Override
    public RowCursor scan(Flow flow, List<Object> keyPrefix) {
        Optional<String> name =
                flow.source() instanceof Source.Stored(StoreId id) ? SystemCatalog.nameOf(id) : Optional.empty();
        if (name.isEmpty()) {
            return data.scan(flow, keyPrefix);
        }
        Iterator<Object[]> rows = rowsOf(name.get()).iterator();
        return Cursors.project(
                Cursors.filter(Cursors.of(() -> rows.hasNext() ? rows.next() : null, List.of()), flow.filter()),
                flow.columns());
    }

    @Override
    public void close() {
        known.clear();
        MemoryAllowance.OF_PROCESS.giveBack(keptBytes);
        keptBytes = 0;
        data.close();
    }

    private List<Object[]> rowsOf(String name) {
        if (!known.containsKey(name)) {
            known.put(name, SystemCatalog.definitionOf(name).map(this::run).orElseGet(() -> keep(facts.rowsOf(name))));
        }
        return known.get(name);
    }

    private List<Object[]> run(Relation query) {
        try (RowCursor rows = runner.run(query, List.of(), this)) {
            return keep(Stream.generate(rows::next).takeWhile(Objects::nonNull));
        }
    }

    private List<Object[]> keep(Stream<Object[]> rows) {
        var kept = new ArrayList<Object[]>();
        rows.forEachOrdered(row -> {
            long bytes = MemoryAllowance.sizeOf(row);
            MemoryAllowance.OF_PROCESS.take(bytes, "the rows of system tables");
            keptBytes += bytes;
            kept.add(row);
        });
        return kept;
    }
}
