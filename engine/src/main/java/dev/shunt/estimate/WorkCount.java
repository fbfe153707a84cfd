package dev.shunt.estimate;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.estimate.sample.KeyCounts;
import dev.shunt.estimate.sample.Sample;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Counts a transition's work by following samples down it. A fill pays for all the rows of its source. An input also pays
 * for the changes of its source: once for those that the migration makes, and for ever for those that writers make.
 */
final class WorkCount {
    /** A change retracts one row and gives another. */
    static final int ROWS_OF_A_CHANGE = 2;
    /** A smaller store may owe its entries to the writes that are yet to come. */
    private static final double LEAST_ENTRIES = 10_000;

    /** One added input, and what it does for each row of its source. */
    record InputWork(
            StoreInput input,
            StoreId target,
            ExpectedContents.Supply supply,
            double inputSteps,
            Writes writes,
            boolean inBatches) {
        Source source() {
            return input.flow().source();
        }

        double sourceRows() {
            return supply.rows().size();
        }

        double steps() {
            double feeding =
                    inBatches ? Steps.FILTER_IN_BATCH + writes.aggregated() * Steps.feedInBatch(columns()) : inputSteps;
            return feeding + writeSteps();
        }

        double writeSteps() {
            return writes.steps(columns());
        }

        private int columns() {
            return input.flow().columns().size();
        }

        /** What the engine takes from a budget with this bulk. */
        double charge(int bulk) {
            return inBatches ? Math.min(1, 1.0 / bulk + writes.batchCharge()) : 1;
        }
    }

    /** The migration's work on one store, and the work of keeping it fresh each second. */
    static final class StoreWork {
        double steps;
        double rowsWritten;
        double entries;
        double entryBytes;
        /** What an entry holds already. It is written whole, whatever part of it changes. */
        double heldEntryBytes;

        double valueBytes;
        Spools spools = Spools.NONE;
        double upkeepSteps;
        double changesPerSecond;

        /** How many times its even share the fullest shard gets. */
        double skew = 1;

        /** Writers change the store too while the migration runs. */
        double rowsWrittenIn(double seconds) {
            return rowsWritten + changesPerSecond * seconds;
        }

        /** Without spools. A checkpoint holds an entry once, however often it was written, and there is about one a second. */
        double bytesWrittenIn(double seconds) {
            double rewritten = Math.min(changesPerSecond * seconds, Math.max(entries, LEAST_ENTRIES) * (1 + seconds));
            return (rowsWritten + rewritten) * entryBytes
                    + (Math.min(rowsWritten, entries) + rewritten) * heldEntryBytes
                    + valueBytes;
        }
    }

    private final Scope scope;
    private final Observations observed;
    private final ExpectedContents contents;
    private final List<InputWork> edges = new ArrayList<>();
    private final Map<StoreId, StoreWork> stores = new LinkedHashMap<>();
    private final Map<Integer, ExpectedContents.Supply> fills = new LinkedHashMap<>();

    WorkCount(Scope scope, Observations observed) {
        this.scope = scope;
        this.observed = observed;
        contents = new ExpectedContents(scope, observed.samples());
        scope.added().forEach((id, inputs) -> count((Store.Derived) scope.store(id), inputs));
    }

    /** In the order of the dataflow. */
    List<InputWork> edges() {
        return edges;
    }

    Map<StoreId, StoreWork> stores() {
        return stores;
    }

    Map<Integer, ExpectedContents.Supply> fills() {
        return fills;
    }

    double rowsOf(StoreId store) {
        return contents.of(store).size();
    }

    double total(ToDoubleFunction<StoreWork> amount) {
        return stores.values().stream().mapToDouble(amount).sum();
    }

    double steps() {
        return total(work -> work.steps)
                + fills.values().stream()
                        .mapToDouble(ExpectedContents.Supply::steps)
                        .sum();
    }

    /** The changes of live stores that the added inputs take in. */
    double arrivalsPerSecond() {
        return edges.stream()
                .flatMap(edge -> Scope.storesOf(edge.source()).stream())
                .filter(scope::isLive)
                .distinct()
                .mapToDouble(observed.traffic()::of)
                .sum();
    }

    private void count(Store.Derived store, List<StoreInput> inputs) {
        var work = new StoreWork();
        var given = new ArrayList<Sample>();
        for (StoreInput input : inputs) {
            ExpectedContents.Supply supply = contents.of(input.flow().source());
            Sample fed = supply.rows()
                    .where(input.flow().filter())
                    .select(input.flow().columns());
            given.add(fed);
            double rows = Math.max(1, supply.rows().size());
            boolean inBatches =
                    input.fill().isPresent() && contents.isTable(input.flow().source());
            var edge = new InputWork(
                    input,
                    store.id(),
                    supply,
                    Steps.FILTER + Steps.INPUT * fed.size() / rows,
                    Writes.of(
                                    store,
                                    input,
                                    fed,
                                    rows,
                                    observed.shape().shardCount(),
                                    contents.heldEntries(store.id()),
                                    inBatches)
                            .dividedBy(rows * sharers(store, input, inputs)),
                    inBatches);
            work.entryBytes = Math.max(work.entryBytes, ExpectedContents.entryBytes(store, fed));
            edges.add(edge);
            charge(edge, work);
        }
        if (scope.holderOf(store.id()).isEmpty()) {
            contents.define(store, inputs, given);
            work.skew = skew(store);
            work.entries = rowsOf(store.id());
        } else {
            work.heldEntryBytes = contents.heldEntryBytes(store.id());
            work.entries = contents.heldEntries(store.id());
        }
        scope.holderOf(store.id())
                .ifPresent(holder -> work.changesPerSecond = observed.traffic().of(holder));
        stores.put(store.id(), work);
    }

    private void charge(InputWork edge, StoreWork work) {
        double rows = edge.sourceRows();
        double migrated = edge.input.fill().isPresent() ? rows : changes(edge, this::migrated);
        edge.input.fill().ifPresent(fill -> fills.put(fill, edge.supply));
        double probes = edge.source() instanceof Source.Joined ? Steps.PROBE : 0;
        work.steps += migrated * (edge.steps() + (edge.input.fill().isPresent() ? 0 : probes));
        work.rowsWritten += migrated * edge.writes.entries();
        work.valueBytes += migrated * edge.writes.extremes().keptBytes();
        work.spools = work.spools.plus(Spools.of(edge.writes, migrated, work.entryBytes));

        double changes = changes(edge, this::changesPerSecond);
        work.upkeepSteps += changes * (edge.inputSteps + edge.writes.ofAChange() * Steps.WRITE + probes);
        work.changesPerSecond += changes * edge.writes.ofAChange();
    }

    /** A source changes by the same share of its rows as its stores do. */
    private double changes(InputWork edge, ToDoubleFunction<StoreId> changesOfStore) {
        return Scope.storesOf(edge.source()).stream()
                .mapToDouble(
                        store -> changesOfStore.applyAsDouble(store) * edge.sourceRows() / Math.max(1, rowsOf(store)))
                .sum();
    }

    private double migrated(StoreId store) {
        return stores.containsKey(store) ? stores.get(store).rowsWritten * ROWS_OF_A_CHANGE : 0;
    }

    private double changesPerSecond(StoreId store) {
        return stores.containsKey(store)
                ? stores.get(store).changesPerSecond
                : observed.traffic().of(store);
    }

    /** Inputs of one source into the same groups mostly add to the same partial aggregates. */
    private static long sharers(Store store, StoreInput input, List<StoreInput> inputs) {
        return store instanceof Store.Groups
                ? inputs.stream()
                        .filter(other ->
                                other.flow().source().equals(input.flow().source()))
                        .count()
                : 1;
    }

    private double skew(Store store) {
        Sample rows = contents.of(store.id());
        double hottest = new KeyCounts(rows, store.keyColumns().subList(0, store.partitionWidth())).rowsOfHottestKey();
        return 1 + hottest / Math.max(1, rows.size()) * (observed.shape().shardCount() - 1);
    }
}
