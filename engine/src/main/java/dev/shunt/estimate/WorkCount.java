package dev.shunt.estimate;

import dev.shunt.algebra.WindowCall;
import dev.shunt.change.Budget;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.estimate.sample.ExpressionTimer;
import dev.shunt.estimate.sample.KeyCounts;
import dev.shunt.estimate.sample.KeyScan;
import dev.shunt.estimate.sample.PackedSize;
import dev.shunt.estimate.sample.Sample;
import dev.shunt.expression.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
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

    /** Expressions are timed with the care that so long a run of the present writes is worth. */
    private static final double SECONDS_OF_UPKEEP = 60;

    /** One added input, and what it does for each row of its source. Its writes are shared among {@code sharers} inputs. */
    record InputWork(
            StoreInput input,
            StoreId target,
            ExpectedContents.Supply supply,
            double inputSteps,
            double expressionSteps,
            Writes writes,
            long sharers) {
        Source source() {
            return input.flow().source();
        }

        double sourceRows() {
            return supply.rows().size();
        }

        double steps() {
            double feeding = input.fill().isPresent()
                    ? Steps.FILTER_IN_BATCH + writes.aggregated() * Steps.feedInBatch(columns())
                    : inputSteps;
            return feeding + expressionSteps + writes.steps(columns());
        }

        /** For a row that a writer changes. */
        double stepsOfAChange() {
            return inputSteps + expressionSteps + writes.ofAChange() * Steps.WRITE;
        }

        private int columns() {
            return input.flow().columns().size();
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

        double rowsPacked;

        /** The size of the segments that stay, and of all that is sorted for them or for a patch. */
        double packedBytes;

        double shuffledBytes;

        /** The same rows, as the saved ranges hold them. */
        double rangeBytes;

        double upkeepSteps;
        /** Those of {@link #steps} that were timed, and not counted. */
        double timedSteps;

        double leastUpkeepSteps;
        double changesPerSecond;

        /** The rows that the migration changes, which the stores below then take. */
        private ChangedRows migrated = ChangedRows.NONE;
        /** The rows that writers change each second. */
        private ChangedRows traffic = ChangedRows.NONE;

        private ChangedRows leastTraffic = ChangedRows.NONE;

        /** How many times its even share the fullest shard gets. */
        double skew = 1;

        /** Writers change the store too while the migration runs. */
        double rowsWrittenIn(double seconds) {
            return rowsWritten + rowsPacked + changesPerSecond * seconds;
        }

        /** A checkpoint holds an entry once, however often it was written, and there is about one a second. */
        double bytesWrittenIn(double seconds) {
            double rewritten = Math.min(changesPerSecond * seconds, Math.max(entries, LEAST_ENTRIES) * (1 + seconds));
            return (rowsWritten + rewritten) * entryBytes
                    + (Math.min(rowsWritten, entries) + rewritten) * heldEntryBytes
                    + packedBytes;
        }
    }

    private final Scope scope;
    private final Observations observed;
    private final ExpectedContents contents;
    private final ExpressionCosts expressions;
    private final List<InputWork> edges = new ArrayList<>();
    private final Map<StoreId, StoreWork> stores = new LinkedHashMap<>();
    private final Map<Integer, ExpectedContents.Supply> fills = new LinkedHashMap<>();

    private ChangedRows stepsBelowFills = ChangedRows.NONE;

    WorkCount(Scope scope, Observations observed, Budget budget, ExpressionTimer timer) {
        this.scope = scope;
        this.observed = observed;
        contents = new ExpectedContents(scope, observed, budget);
        expressions = new ExpressionCosts(scope, contents, timer);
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

    List<KeyScan> scansWanted() {
        return contents.scansWanted();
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

    /** How many backfills must follow one another, at the most. */
    int stages() {
        var depths = new HashMap<StoreId, Integer>();
        for (InputWork edge : edges) {
            int above = Scope.storesOf(edge.source()).stream()
                    .mapToInt(store -> depths.getOrDefault(store, 0))
                    .max()
                    .orElse(0);
            depths.merge(edge.target, above + (edge.input.fill().isPresent() ? 1 : 0), Math::max);
        }
        return depths.values().stream().max(Integer::compare).orElse(0);
    }

    /** The steps that inputs without a fill take, for the changes that this fill makes above them. */
    double stepsSetOffBy(int fill) {
        return stepsBelowFills.rowsByCause().getOrDefault(fill, 0.0);
    }

    /** The most rows that one row of a patch may move, as its partners in a join or its followers in a ranking. */
    double widestPatchedRow() {
        double widest = contents.widestPatchedRow();
        for (InputWork edge : edges) {
            if (edge.input.fill().isEmpty() && edge.source() instanceof Source.Joined join) {
                widest = Math.max(widest, partnersOfAPatchedRow(join.left(), join.right(), join.keyWidth()));
                widest = Math.max(widest, partnersOfAPatchedRow(join.right(), join.left(), join.keyWidth()));
            }
            if (isPatched(edge.target)
                    && scope.store(edge.target) instanceof Store.Ranking ranking
                    && ranking.limit().isEmpty()) {
                widest = Math.max(widest, rowsOfHottestKey(edge.target, ranking.keyWidth()));
            }
        }
        return widest;
    }

    private double partnersOfAPatchedRow(Source.Side side, Source.Side other, int keyWidth) {
        return isPatched(side.store()) ? rowsOfHottestKey(other.store(), keyWidth) : 0;
    }

    private boolean isPatched(StoreId store) {
        return !scope.isLive(store)
                && scope.holderOf(store).isPresent()
                && migrated(store).rows() > 0;
    }

    private double rowsOfHottestKey(StoreId store, int keyWidth) {
        return new KeyCounts(contents.of(store), scope.store(store).keyColumns().subList(0, keyWidth))
                .rowsOfHottestKey();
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
        Optional<StoreId> holder = scope.holderOf(store.id());
        if (holder.isEmpty()) {
            contents.define(store, inputs);
            work.skew = skew(store);
            work.entries = rowsOf(store.id());
        } else {
            work.heldEntryBytes = contents.heldEntryBytes(store.id());
            work.entries = contents.heldEntries(store.id());
        }
        for (StoreInput input : inputs) {
            InputWork edge = workOf(store, input, sharers(store, input, inputs));
            work.entryBytes = Math.max(work.entryBytes, ExpectedContents.entryBytes(store, contents.givenBy(input)));
            edges.add(edge);
            charge(edge, work);
            chargeJoin(edge, work);
        }
        if (holder.isEmpty() && store instanceof Store.Ranking ranking) {
            work.entryBytes += concatenatedBytes(ranking);
        }
        if (store.forkOf().isPresent() && holder.isPresent()) {
            contents.patch(store, inputs, work.migrated.rows());
        }
        holder.ifPresent(live -> {
            work.traffic = trafficOf(live);
            work.leastTraffic = work.traffic;
        });
        work.changesPerSecond = work.traffic.rows();
        stores.put(store.id(), work);
    }

    /** A running concatenation gives each row the values of half its partition, on average. */
    private double concatenatedBytes(Store.Ranking ranking) {
        List<Expression> arguments = ranking.window().stream()
                .flatMap(window -> window.calls().stream())
                .filter(call -> call.kind() == WindowCall.Kind.CONCATENATE)
                .filter(call ->
                        call.frame().start().isBounded() != call.frame().end().isBounded())
                .map(WindowCall::argument)
                .toList();
        Sample rows = contents.of(ranking.id());
        if (arguments.isEmpty() || rows.size() < 1) {
            return 0;
        }
        var partitions = new KeyCounts(rows, ranking.keyColumns().subList(0, ranking.keyWidth()));
        double hottest = partitions.rowsOfHottestKey();
        double partitionRows =
                Math.max(rows.size() / Math.max(1, partitions.distinct()), hottest * hottest / rows.size());
        return rows.select(arguments).rowBytes() * partitionRows / 2;
    }

    private InputWork workOf(Store.Derived store, StoreInput input, long sharers) {
        ExpectedContents.Supply supply = contents.of(input.flow().source());
        double rows = Math.max(1, supply.rows().size());

        Writes writes = Writes.of(store, input, contents, observed.shape().shardCount());
        double steps = Steps.FILTER + Steps.INPUT * contents.givenBy(input).size() / rows;
        double computing =
                expressions.perRow(store, input, passesOver(input.flow().source()));
        return new InputWork(input, store.id(), supply, steps, computing, writes.dividedBy(rows * sharers), sharers);
    }

    private void charge(InputWork edge, StoreWork work) {
        OptionalInt fill = edge.input.fill();
        fill.ifPresent(number -> fills.put(number, edge.supply));
        // However the changes above add up, each row of the source changes at most once.
        ChangedRows migrated = fill.isPresent()
                ? ChangedRows.of(fill.getAsInt(), edge.sourceRows())
                : changes(edge, this::migrated).atMost(edge.sourceRows()).atLeast(edge.supply.patchedRows());
        double rows = migrated.rows();
        double probes = edge.source() instanceof Source.Joined ? Steps.PROBE : 0;
        ChangedRows written = migrated.times(fill.isPresent() ? edge.writes.entries() : entriesOfEach(edge, rows));
        work.steps += rows * (fill.isPresent() ? edge.steps() : ROWS_OF_A_CHANGE * (edge.steps() + probes));
        work.timedSteps += rows * (fill.isPresent() ? 1 : ROWS_OF_A_CHANGE) * edge.expressionSteps;
        if (fill.isEmpty()) {
            stepsBelowFills = stepsBelowFills.plus(migrated.times(ROWS_OF_A_CHANGE * (edge.steps() + probes)));
        }
        work.rowsWritten += written.rows();
        work.migrated = combined(edge, work.migrated, written.times(edge.sharers));
        PackedSize rowBytes = PackedSize.of(contents.givenBy(edge.input));
        work.rowsPacked += rows * edge.writes.packed();
        work.packedBytes += rows * edge.writes.packed() * rowBytes.saved();
        work.shuffledBytes += rows * edge.writes.shuffled() * rowBytes.spilled();
        work.rangeBytes += rows * edge.writes.shuffled() * rowBytes.saved();

        ChangedRows arriving = changes(edge, this::traffic);
        work.upkeepSteps += arriving.rows() * (edge.stepsOfAChange() + probes);
        work.traffic = combined(edge, work.traffic, arriving.times(edge.writes.ofAChange() * edge.sharers));

        ChangedRows fewest = changes(edge, this::leastTraffic).times(leastPart(edge));
        work.leastUpkeepSteps += fewest.rows() * (edge.stepsOfAChange() + probes);
        work.leastTraffic = combined(edge, work.leastTraffic, fewest.times(edge.writes.ofAChange() * edge.sharers));
    }

    /** For the expressions of the input's join, and for the wait while one shard computes those of its hottest key. */
    private void chargeJoin(InputWork edge, StoreWork work) {
        double steps = expressions.ofJoin(edge.input, passesOver(edge.source()));
        double hottest = edge.supply.partners() * observed.shape().shardCount();
        double once = edge.input.fill().isPresent()
                ? steps + Math.max(0, hottest - edge.sourceRows()) * edge.expressionSteps
                : ROWS_OF_A_CHANGE * steps * Math.min(1, turnover(edge.source(), this::migrated));
        work.steps += once;
        work.timedSteps += once;
        work.upkeepSteps += steps * turnover(edge.source(), this::traffic);
        work.leastUpkeepSteps += steps * turnover(edge.source(), this::leastTraffic) * leastPart(edge);
    }

    /** If the cluster is keeping up with such a join, it may well be that no write goes to its hot keys. Nor need any go to a rare one. */
    private double leastPart(InputWork edge) {
        return (scope.isKeptFresh(edge.source()) ? edge.supply.evenPart() : 1) * (1 - edge.supply.unseenShare());
    }

    private double passesOver(Source source) {
        return 1 + SECONDS_OF_UPKEEP * turnover(source, this::traffic);
    }

    /** The part of a source's rows that change. */
    private double turnover(Source source, Function<StoreId, ChangedRows> changesOfStore) {
        return changes(source, 1, changesOfStore).rows();
    }

    /** A few changed rows fall into a group each. The more there are, the more of them share one. */
    private double entriesOfEach(InputWork edge, double changedRows) {
        double passing = edge.writes.aggregated() * edge.sharers();
        double groups = edge.writes.entries() * edge.sharers() * edge.sourceRows();
        if (!(scope.store(edge.target) instanceof Store.Groups) || changedRows * passing * groups == 0) {
            return edge.writes.entries();
        }
        double untouched =
                Math.pow(Math.max(0, 1 - changedRows / edge.sourceRows()), edge.sourceRows() * passing / groups);
        return groups * (1 - untouched) / changedRows / edge.sharers();
    }

    /** The inputs of groups mostly give the same keys, each for other accumulators. */
    private ChangedRows combined(InputWork edge, ChangedRows soFar, ChangedRows more) {
        return scope.store(edge.target) instanceof Store.Groups ? soFar.alongWith(more) : soFar.plus(more);
    }

    /** A source changes by the same share of its rows as its stores do. */
    private ChangedRows changes(InputWork edge, Function<StoreId, ChangedRows> changesOfStore) {
        return changes(edge.source(), edge.sourceRows(), changesOfStore);
    }

    private ChangedRows changes(Source source, double rows, Function<StoreId, ChangedRows> changesOfStore) {
        return Scope.storesOf(source).stream()
                .map(store -> changesOfStore.apply(store).times(rows / Math.max(1, rowsOf(store))))
                .reduce(ChangedRows.NONE, ChangedRows::alongWith);
    }

    private ChangedRows migrated(StoreId store) {
        return stores.containsKey(store) ? stores.get(store).migrated : ChangedRows.NONE;
    }

    private ChangedRows traffic(StoreId store) {
        return stores.containsKey(store) ? stores.get(store).traffic : trafficOf(store);
    }

    private ChangedRows leastTraffic(StoreId store) {
        return stores.containsKey(store) ? stores.get(store).leastTraffic : trafficOf(store);
    }

    private ChangedRows trafficOf(StoreId live) {
        return ChangedRows.of(live.number(), observed.traffic().of(live));
    }

    /** Inputs of one source into the same groups mostly add to the same partial aggregates. */
    private static long sharers(Store store, StoreInput input, List<StoreInput> inputs) {
        return store instanceof Store.Groups
                ? inputs.stream()
                        .filter(other ->
                                other.flow().source().equals(input.flow().source())
                                        && other.fill().isPresent()
                                                == input.fill().isPresent())
                        .count()
                : 1;
    }

    private double skew(Store store) {
        Sample rows = contents.of(store.id());
        double hottest = new KeyCounts(rows, store.keyColumns().subList(0, store.partitionWidth())).rowsOfHottestKey();
        return 1 + hottest / Math.max(1, rows.size()) * (observed.shape().shardCount() - 1);
    }
}
