package dev.shunt.query.scan;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.SortKey;
import dev.shunt.database.Freeze;
import dev.shunt.database.ShardWork;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Standing;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.query.operator.Cursors;
import dev.shunt.query.operator.Interrupts;
import dev.shunt.value.ChainedCursor;
import dev.shunt.value.RevealingException;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The rows of some flows. Until the first is pulled, filters and projections that cannot fail can be folded in. */
public final class ShardRead implements RowCursor {
    private record Request(Flow flow, List<Object> keyPrefix) {}

    private final Snapshot snapshot;
    private final List<Flow> flows;

    /** One for each flow, or none if no flow uses the time. */
    private final List<TimeFormulas> formulas;

    private final boolean frozen;
    private final Function<Request, RowCursor> opener;
    private RowCursor rows;

    private ShardRead(Snapshot snapshot, List<Flow> flows, List<TimeFormulas> formulas, boolean frozen) {
        this(snapshot, flows, formulas, frozen, request -> snapshot.scan(request.flow(), request.keyPrefix()));
    }

    private ShardRead(
            Snapshot snapshot,
            List<Flow> flows,
            List<TimeFormulas> formulas,
            boolean frozen,
            Function<Request, RowCursor> opener) {
        this.opener = opener;
        this.frozen = frozen;
        this.snapshot = snapshot;
        this.flows = flows;
        this.formulas = formulas;
    }

    /** All of a table or view. Throws the failure of any row that makes it, or a view that it reads, fail. */
    public static ShardRead of(String name, Snapshot snapshot) {
        Catalog.Readable listed = snapshot.catalog().relations().get(name);
        if (listed == null) {
            throw new SqlException(SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name));
        }
        if (Standing.ofStores(name, snapshot) instanceof Standing.Unreadable(SqlException error)) {
            throw error;
        }
        Optional<Freeze> freeze = snapshot.freezeOf(name);
        Catalog.Readable readable =
                freeze.map(frozen -> frozen.redirect(name, listed)).orElse(listed);
        // A failure turns into NULLs further down, which can fail in turn. Checks are listed with causes first.
        snapshot.failures().stream()
                .filter(failure -> readable.checks().contains(failure.check()))
                .min(Comparator.comparingInt(failure -> readable.checks().indexOf(failure.check())))
                .ifPresent(failure -> {
                    StoreId check = listed.checks().get(readable.checks().indexOf(failure.check()));
                    throw explain(failure, check, name, snapshot.catalog());
                });
        var read = new ShardRead(snapshot, readable.flows(), List.of(), freeze.isPresent());
        String clock = name.startsWith(Catalog.held("")) ? Catalog.held(ClockTables.LATEST) : ClockTables.LATEST;
        if (!snapshot.catalog().relations().containsKey(clock) || !readable.readsClock()) {
            return read;
        }
        Expression time = freeze.filter(frozen -> !frozen.views().contains(clock))
                .map(frozen -> timeAt(frozen, name, clock, snapshot))
                .orElseGet(() -> timeIn(clock, snapshot));
        List<TimeFormulas> formulas = readable.flows().stream()
                .map(flow -> TimeFormulas.of(name, flow, time))
                .toList();
        return new ShardRead(snapshot, readable.flows(), formulas, freeze.isPresent())
                .map(flow -> flow.rewrite(value -> dev.shunt.expression.Clock.at(time, value)));
    }

    /** Whether {@link #of} would give the catalog's flows, but for the time: the table or view neither fails nor stands at an earlier point. */
    public static boolean isAsListed(String name, Snapshot snapshot) {
        List<StoreId> checks = snapshot.catalog().relations().get(name).checks();
        return Standing.ofStores(name, snapshot) instanceof Standing.Current
                && snapshot.failures().stream().noneMatch(failure -> checks.contains(failure.check()));
    }

    /** For the {@link #flows} of an earlier read of what {@link #isAsListed}, and does not use the time. */
    public static ShardRead ofFlows(List<Flow> flows, Snapshot snapshot) {
        return new ShardRead(snapshot, flows, List.of(), false);
    }

    public List<Flow> flows() {
        return flows;
    }

    /** The time of the snapshot's point. */
    public static Expression timeIn(String clock, Snapshot snapshot) {
        try (ShardRead row = of(clock, snapshot)) {
            return new Expression.Constant(row.next()[0], Type.TIMESTAMPTZ);
        }
    }

    /** The time stands still with the rows. A freeze lacks it if the clock was set aside before. */
    private static Expression timeAt(Freeze freeze, String view, String clock, Snapshot snapshot) {
        Catalog.Readable running = snapshot.catalog().relations().get(clock);
        if (!running.stores().allMatch(freeze.images()::containsKey)) {
            throw new SqlException(
                    SqlState.NOT_IN_PREREQUISITE_STATE,
                    "view \"%s\" uses the time, and has stopped. It is catching up, and can be read again once it has."
                            .formatted(view));
        }
        try (var row =
                new ShardRead(snapshot, running.over(freeze.images()::get).flows(), List.of(), true)) {
            return new Expression.Constant(row.next()[0], Type.TIMESTAMPTZ);
        }
    }

    /** The error that some row now gives in a formula over the time. It reads no row if there is no such formula that can fail. */
    public Optional<SqlException> failureOfTime() {
        return formulas.stream()
                .flatMap(own -> own.firstFailure(snapshot, List.of()).stream())
                .findFirst();
    }

    public ShardRead filter(Expression condition) {
        return map(flow -> {
            var conjuncts = new ArrayList<>(Expressions.conjuncts(flow.filter()));
            conjuncts.addAll(Expressions.conjuncts(Expressions.substitute(condition, flow.columns())));
            return new Flow(flow.source(), Expressions.and(conjuncts), flow.columns(), flow.copies());
        });
    }

    public ShardRead project(List<Expression> columns) {
        return map(flow -> new Flow(
                flow.source(),
                flow.filter(),
                columns.stream()
                        .map(column -> Expressions.substitute(column, flow.columns()))
                        .toList(),
                flow.copies()));
    }

    /**
     * The order in which to scan so that each shard's rows come sorted, if there is one.
     *
     * @param order over this read's columns
     */
    public Optional<ScanOrder.Served> serving(List<SortKey> order) {
        List<Optional<ScanOrder.Served>> ways = flows.stream()
                .map(flow ->
                        ScanOrder.of(flow, snapshot::store).flatMap(keys -> keys.serving(order, fixedColumns(flow))))
                .distinct()
                .toList();
        return ways.size() == 1 ? ways.getFirst() : Optional.empty();
    }

    /** How many leading key columns the filter leaves only a few values of. */
    public int fixedColumns() {
        return flows.stream().mapToInt(this::fixedColumns).min().orElse(0);
    }

    public List<Integer> fixedColumnsByFlow() {
        return flows.stream().map(this::fixedColumns).toList();
    }

    private int fixedColumns(Flow flow) {
        return KeyPrefixes.of(flow, snapshot::store).stream()
                .mapToInt(List::size)
                .min()
                .orElse(0);
    }

    /** Whether the filter bounds the key column after those. */
    public boolean isBounded() {
        return flows.stream().allMatch(flow -> isBounded(flow, KeyPrefixes.of(flow, snapshot::store)));
    }

    private boolean isBounded(Flow flow, List<List<Object>> prefixes) {
        return ScanOrder.of(flow, snapshot::store).stream()
                .flatMap(keys -> prefixes.stream().limit(1).map(keys::range))
                .anyMatch(range -> range.end().length > 0 || range.start().length > range.prefix().length);
    }

    /** Whether the filter names whole keys of a table or groups, so that nothing could find the rows sooner. */
    public boolean isByKey() {
        return flows.stream().allMatch(flow -> {
            int keyWidth = ScanOrder.of(flow, snapshot::store)
                    .map(keys -> keys.store().keyColumns().size())
                    .orElse(Integer.MAX_VALUE);
            return KeyPrefixes.of(flow, snapshot::store).stream().allMatch(prefix -> prefix.size() >= keyWidth);
        });
    }

    /** Over how many shards a hash of each row's whole key spreads the rows. It is 1 if that is not how they lie. */
    public int evenSpread() {
        if (flows.size() != 1) {
            return 1;
        }
        return ScanOrder.of(flows.getFirst(), snapshot::store)
                .map(ScanOrder::store)
                .filter(store -> store.partitionWidth() == store.keyColumns().size())
                .flatMap(store -> KeyPrefixes.of(flows.getFirst(), snapshot::store).stream()
                        .findFirst()
                        .map(prefix -> (int)
                                store.shardsOf(prefix, snapshot.shardCount()).count()))
                .orElse(1);
    }

    /** Has the shards do some work on these rows. {@code instead} does as much here, where a snapshot cannot have it done. */
    public RowCursor reducedBy(ShardWork work, UnaryOperator<RowCursor> instead) {
        return new ShardRead(
                snapshot,
                flows,
                formulas,
                frozen,
                request -> snapshot.scan(request.flow(), request.keyPrefix(), work)
                        .orElseGet(() -> instead.apply(checked(snapshot.scan(request.flow(), request.keyPrefix())))));
    }

    private static RowCursor checked(RowCursor rows) {
        return Cursors.of(
                () -> {
                    Interrupts.check();
                    return rows.next();
                },
                List.of(rows));
    }

    /** For EXPLAIN: a line for each flow, on how its rows are found. */
    public List<String> describe(boolean stopsEarly) {
        return flows.stream()
                .map(flow -> {
                    List<List<Object>> prefixes = prefixes(flow);
                    String how = prefixes.stream().anyMatch(List::isEmpty)
                            ? (stopsEarly ? "until it has enough" : "all rows")
                            : "lookups by key: " + prefixes.size();
                    return (isBounded(flow, prefixes) ? "a range of keys" : how)
                            + (flow.source() instanceof Source.Joined ? ", of a join that is computed on read" : "");
                })
                .toList();
    }

    @Override
    public Object[] next() {
        Interrupts.check();
        if (rows == null) {
            rows = new ChainedCursor<>(requests(), opener);
        }
        return rows.next();
    }

    private List<Request> requests() {
        var requests = new ArrayList<Request>();
        for (int i = 0; i < flows.size(); i++) {
            for (List<Object> prefix : prefixes(flows.get(i))) {
                if (!formulas.isEmpty()) {
                    formulas.get(i).requireNoFailure(snapshot, prefix);
                }
                requests.add(new Request(flows.get(i), prefix));
            }
        }
        return requests;
    }

    @Override
    public void close() {
        if (rows != null) {
            rows.close();
        }
    }

    /** The stores above a frozen view have moved on, so they cannot say where its rows are. */
    private List<List<Object>> prefixes(Flow flow) {
        return frozen ? KeyPrefixes.of(flow, snapshot::store) : KeyTracer.prefixes(flow, snapshot);
    }

    private ShardRead map(UnaryOperator<Flow> change) {
        return new ShardRead(snapshot, flows.stream().map(change).toList(), formulas, frozen);
    }

    private static SqlException explain(RowFailure failure, StoreId check, String name, Catalog catalog) {
        // Every view inherits the checks of those it reads, so the one at fault has the fewest.
        String origin = catalog.relations().entrySet().stream()
                .filter(view -> view.getValue().checks().contains(check))
                .min(Comparator.comparing((Map.Entry<String, Catalog.Readable> view) ->
                                view.getValue().checks().size())
                        .thenComparing(view -> !view.getKey().equals(name))
                        .thenComparing(Map.Entry::getKey))
                .orElseThrow()
                .getKey();
        String place = origin.equals(name)
                ? "view \"%s\"".formatted(name)
                : "view \"%s\", which \"%s\" reads,".formatted(origin, name);
        return new RevealingException(
                failure.state(),
                "%s in %s for the row %s. The view can be read again once that row is mended."
                        .formatted(failure.message(), place, failure.row()),
                "view \"%s\" fails on a row, and can be read again once that is mended".formatted(name));
    }
}
