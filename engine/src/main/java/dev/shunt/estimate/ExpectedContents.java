package dev.shunt.estimate;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.WindowCall;
import dev.shunt.change.Budget;
import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.estimate.sample.GroupSample;
import dev.shunt.estimate.sample.JoinSample;
import dev.shunt.estimate.sample.KeyCounts;
import dev.shunt.estimate.sample.KeyScan;
import dev.shunt.estimate.sample.LookupSample;
import dev.shunt.estimate.sample.Sample;
import dev.shunt.estimate.sample.SampleDistance;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.estimate.sample.StandInResults;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Home;
import dev.shunt.value.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Samples of what each store and source will hold once the fills have finished. */
final class ExpectedContents {
    /** A sample of a join is made up, and cannot show which few rows it lacks. */
    private static final double LEAST_UNCANCELLED_ACROSS_SOURCES = 0.02;

    /** The size of a join is a rough guess. */
    private static final double LEAST_RATIO_OF_EQUAL_SIZES = 0.25;

    private final Scope scope;
    private final int shards;
    private final ProvenKeys keys;
    private final DistinctValues distinct;
    private final PairCount pairs;
    private final SharedPrefixes prefixes;
    private final Map<StoreId, List<SampledRows>> runs;
    private final Map<StoreId, Sample> stores = new HashMap<>();
    private final Map<StoreId, Double> fedRows = new HashMap<>();
    private final Map<Source, Supply> sources = new HashMap<>();
    private final Map<Source, Sample> pairsTested = new HashMap<>();
    private final Map<Source, Map<StoreId, Double>> rowsReached = new HashMap<>();
    private final IdentityHashMap<StoreInput, Double> keyCounts = new IdentityHashMap<>();
    private final IdentityHashMap<StoreInput, Sample> given = new IdentityHashMap<>();

    /**
     * A source's rows, and the steps that it takes to list them.
     *
     * @param partners the most rows that one row of a join's side is paired with
     * @param evenPart as in {@link JoinSample}
     * @param unseenShare likewise
     * @param patchedRows those that the patches of a join's sides are known to change
     * @param isSpread whether a row's partners lie on all shards, as under a lookup
     */
    record Supply(
            Sample rows,
            double entriesRead,
            double steps,
            double partners,
            double evenPart,
            double unseenShare,
            double patchedRows,
            boolean isSpread) {
        double partnersOnOneShard() {
            return isSpread ? 0 : partners;
        }

        static Supply of(Sample rows) {
            return of(rows, Steps.READ);
        }

        static Supply of(Sample rows, double stepsEach) {
            return new Supply(rows, rows.size(), rows.size() * stepsEach, 0, 1, 0, 0, false);
        }
    }

    ExpectedContents(Scope scope, Observations observed, Budget budget) {
        this.scope = scope;
        shards = observed.shape().shardCount();
        runs = observed.samples();
        pairs = new PairCount(scope, this, observed, budget);
        keys = new ProvenKeys(scope);
        prefixes = new SharedPrefixes(scope, this);
        distinct = new DistinctValues(scope, this);
    }

    List<KeyScan> scansWanted(boolean isNearTheFreeDisk) {
        return pairs.scansWanted(isNearTheFreeDisk);
    }

    /** A patch that changes more rows than a fork starts with has added to them. */
    void patch(Store.Derived fork, List<StoreInput> inputs, double changedRows) {
        Sample held = of(fork.id());
        if (changedRows > 2 * held.size()) {
            if (held.rows().isEmpty()) {
                define(fork, inputs);
            }
            stores.put(fork.id(), of(fork.id()).resized(changedRows - held.size()));
        }
    }

    /** A store that starts with rows is taken to stay as it is, but for a {@link #patch}. Any other must have been {@link #define defined}. */
    Sample of(StoreId store) {
        return stores.computeIfAbsent(
                store, _ -> Sample.of(scope.store(store), scope.asSampled(store), heldRuns(store)));
    }

    Supply of(Source source) {
        return sources.computeIfAbsent(source, _ -> switch (source) {
            case Source.Unit _ -> Supply.of(Sample.UNIT);
            case Source.Stored(StoreId store) -> Supply.of(of(store), stepsToRead(store));
            case Source.FedValues values -> Supply.of(fedValues(values));
            case Source.LookedUp lookedUp -> lookUp(lookedUp);
            case Source.Joined joined -> join(joined);
        });
    }

    Sample pairsTested(Source join) {
        var _ = of(join);
        return pairsTested.get(join);
    }

    /** The part of a source's rows that depend on some row of one of its stores. */
    double shareReachedBy(StoreId store, Source source) {
        double rows = Math.max(1, of(source).rows().size());
        return Math.min(rows, rowsReached.getOrDefault(source, Map.of()).getOrDefault(store, rows)) / rows;
    }

    /** Each of the store's rows is taken to reach at least one, as its partner may be missing only from a sample, or only for now. */
    private void noteReach(Source source, StoreId store, double rows) {
        rowsReached
                .computeIfAbsent(source, _ -> new HashMap<>())
                .merge(store, Math.max(rows, Math.max(1, of(store).size())), Double::sum);
    }

    /** The rows that an input gives to its store. */
    Sample givenBy(StoreInput input) {
        Flow flow = input.flow();
        Sample rows = given.get(input);
        if (rows == null) {
            rows = of(flow.source())
                    .rows()
                    .where(KeyOrigins.counted(flow))
                    .select(flow.columns().stream()
                            .map(column -> Home.bind(column, shards))
                            .toList());
            given.put(input, rows);
        }
        return rows;
    }

    /** A running concatenation gives each row the values of half its partition, on average. */
    private double stepsToRead(StoreId id) {
        if (!(scope.store(id) instanceof Store.Ranking ranking)) {
            return Steps.READ;
        }
        long concatenations = ranking.calls().stream()
                .filter(call -> call.kind() == WindowCall.Kind.CONCATENATE)
                .filter(call ->
                        !call.frame().start().isBounded() || !call.frame().end().isBounded())
                .count();
        double rows = Math.max(1, of(id).size());
        if (concatenations == 0) {
            return Steps.READ_RANKED + Steps.READ * Math.max(fedRows.getOrDefault(id, 0.0), storedRows(id)) / rows;
        }
        return Steps.READ_RANKED + concatenations * Steps.READ * rowsOfAPartition(ranking) / 2;
    }

    private double rowsOfAPartition(Store.Ranking ranking) {
        Sample rows = of(ranking.id());
        var partitions = new KeyCounts(rows, ranking.keyColumns());
        double mean = Math.max(rows.size() / Math.max(1, partitions.distinct()), partitions.neighboursOfAKey());
        return Math.max(mean, partitions.pairsWithinKeys() / Math.max(1, rows.size()));
    }

    /** How many rows have one row in a frame, or before them in their rank, on average. */
    double rowsAffectedByOne(Store.Ranking ranking) {
        double partition = rowsOfAPartition(ranking);
        return ranking.calls().stream()
                .mapToDouble(call -> call.kind().isForFirstRow() || isOneRow(call.frame())
                        ? 2
                        : Math.min(
                                partition,
                                1
                                        + rowsUpTo(call.frame().start(), call.frame(), partition)
                                        + rowsUpTo(call.frame().end(), call.frame(), partition)))
                .max()
                .orElse(partition / 2);
    }

    private static boolean isOneRow(Frame frame) {
        return frame.unit() != Frame.Unit.RANGE
                && frame.start().isBounded()
                && (frame.unit() == Frame.Unit.ROWS || frame.start().side() != Frame.Side.CURRENT)
                && frame.start().equals(frame.end());
    }

    private static double rowsUpTo(Frame.Bound bound, Frame frame, double partition) {
        return switch (bound.side()) {
            case CURRENT -> 0;
            case UNBOUNDED -> partition / 2;
            case PRECEDING, FOLLOWING -> frame.unit() == Frame.Unit.ROWS ? (Long) bound.offset() : partition / 2;
        };
    }

    static boolean isSpreadByHome(StoreInput input) {
        return input.flow().columns().stream()
                .anyMatch(column -> Home.keyOf(column).isPresent());
    }

    /** A patch retracts the old rows and inserts the new ones. This part of the sampled rows is left once equal ones have cancelled. */
    double uncancelledShare(List<StoreInput> inputs) {
        var net = new HashMap<List<Object>, Double>();
        var read = new HashSet<Source>();
        double gross = 0;
        for (StoreInput input :
                inputs.stream().filter(each -> each.fill().isPresent()).toList()) {
            List<Sample.Row> rows = givenBy(input).rows();
            double[] weights = signedWeights(input);
            for (int row = 0; row < weights.length; row++) {
                gross += Math.abs(weights[row]);
                net.merge(
                        List.of(
                                input.accumulators(),
                                Arrays.asList(rows.get(row).values())),
                        weights[row],
                        Double::sum);
            }
            read.add(input.flow().source());
        }
        double least = read.size() > 1 ? LEAST_UNCANCELLED_ACROSS_SOURCES : 1.0 / net.size();
        return gross == 0
                ? 1
                : Math.max(least, net.values().stream().mapToDouble(Math::abs).sum() / gross);
    }

    /** Whether fills retract all the rows of some source, and give those of another. */
    static boolean exchangesSources(List<StoreInput> inputs) {
        return fills(inputs, true)
                        .anyMatch(old -> fills(inputs, false)
                                .noneMatch(given ->
                                        given.flow().source().equals(old.flow().source())))
                && fills(inputs, false).findAny().isPresent();
    }

    /** For such inputs, the least that {@link #uncancelledShare} could be with samples of the same rows. */
    double leastUncancelledShare(Store.Derived fork, List<StoreInput> inputs) {
        Sample old = fills(inputs, true).map(this::givenBy).reduce(Sample.EMPTY, Sample::plus);
        Sample given = fills(inputs, false).map(this::givenBy).reduce(Sample.EMPTY, Sample::plus);
        if (fork instanceof Store.Groups groups) {
            return Math.max(
                    LEAST_UNCANCELLED_ACROSS_SOURCES, SampleDistance.between(old, given, groups.keyWidth(), true));
        }
        double sizes = Math.min(old.size(), given.size()) / Math.max(1, Math.max(old.size(), given.size()));
        return Math.max(
                sizes < LEAST_RATIO_OF_EQUAL_SIZES ? 1 - sizes : LEAST_UNCANCELLED_ACROSS_SOURCES,
                SampleDistance.between(
                        old, given, inputs.getFirst().flow().columns().size(), false));
    }

    private static Stream<StoreInput> fills(List<StoreInput> inputs, boolean retracting) {
        return inputs.stream()
                .filter(input -> input.fill().isPresent()
                        && retracting
                                == (input.flow().copies() instanceof Expression.Constant(Long copies, Type _)
                                        && copies < 0));
    }

    /** Those of the rows that an input gives, negative where it retracts them. */
    double[] signedWeights(StoreInput input) {
        Flow flow = input.flow();
        Sample passed = flow.copies() instanceof Expression.Constant
                ? givenBy(input)
                : of(flow.source()).rows().where(KeyOrigins.counted(flow));
        return passed.select(List.of(flow.copies())).rows().stream()
                .mapToDouble(row -> row.values()[0] instanceof Long copies && copies < 0 ? -row.weight() : row.weight())
                .toArray();
    }

    /** Makes a new store's sample from the rows that each of its inputs gives. */
    void define(Store.Derived store, List<StoreInput> inputs) {
        Sample rows = inputs.stream().map(this::givenBy).reduce(Sample.EMPTY, Sample::plus);
        fedRows.put(store.id(), rows.size());
        stores.put(
                store.id(),
                switch (store) {
                    case Store.Groups groups -> grouped(groups, inputs);
                    case Store.Ranking ranking -> ranked(ranking, rows, mostKeysAmong(ranking, inputs));
                    case Store.Index _, Store.Check _, Store.Output _ ->
                        new KeyCounts(rows, store.keyColumns()).withoutCopies();
                });
    }

    /** Gives values to the accumulators that live groups, or their fork, gain. Otherwise their readers would seem to get nothing. */
    void extend(Store.Groups groups, List<StoreInput> inputs) {
        var live = (Store.Groups) scope.asSampled(groups.id());
        if (!live.accumulators().containsAll(groups.accumulators())) {
            var sample = new GroupSample(groups);
            inputs.forEach(input -> sample.add(input, givenBy(input)));
            stores.put(groups.id(), sample.addedTo(of(groups.id()), live));
        }
    }

    private Sample grouped(Store.Groups groups, List<StoreInput> inputs) {
        var sample = new GroupSample(groups);
        inputs.forEach(input -> sample.add(input, givenBy(input)));
        // Only the first accumulator makes groups. The other inputs give the same keys again.
        List<StoreInput> making = inputs.stream()
                .filter(input -> input.accumulators()
                        .contains(groups.accumulators().getFirst().id()))
                .toList();
        Sample sampled = sample.groups();
        double most =
                making.stream().mapToDouble(input -> keysAmong(groups, input)).sum();
        return sampled.resized(Math.min(most, Math.max(sampled.size(), mostKeysAmong(groups, making))));
    }

    private double mostKeysAmong(Store store, List<StoreInput> inputs) {
        return inputs.stream()
                .mapToDouble(input -> keysAmong(store, input))
                .max()
                .orElse(0);
    }

    /** How many values of the store's key there are among the rows that an input gives. */
    double keysAmong(Store store, StoreInput input) {
        return keyCounts.computeIfAbsent(input, _ -> {
            List<Integer> own = store.keyColumns().stream()
                    .filter(column ->
                            Home.keyOf(input.flow().columns().get(column)).isEmpty())
                    .toList();
            double count = distinct.among(input.flow(), givenBy(input), own);
            // With a home, each key comes once for every shard that has a row of it.
            return own.size() == store.keyColumns().size()
                    ? count
                    : Writes.met(count, givenBy(input).size(), shards);
        });
    }

    /** The rows that a store starts with. */
    double heldRows(StoreId store) {
        return heldRuns(store).stream().mapToDouble(SampledRows::rows).sum();
    }

    /** The same with those that it does not show. */
    double storedRows(StoreId store) {
        return heldRuns(store).stream().mapToDouble(SampledRows::storedRows).sum();
    }

    /** What one of those takes, on average. */
    double storedRowBytes(StoreId store) {
        return heldRuns(store).stream()
                        .mapToDouble(run -> run.storedRows() * run.storedRowBytes())
                        .sum()
                / Math.max(1, storedRows(store));
    }

    /** Of the formulas over an input's rows, those whose texts are stored without their common start. */
    Predicate<Expression> sharingPrefixes(StoreInput input) {
        return stored -> prefixes.holdFor(input, stored);
    }

    private List<SampledRows> heldRuns(StoreId store) {
        return scope.holderOf(store).map(runs::get).orElse(List.of());
    }

    private static Sample ranked(Store.Ranking ranking, Sample rows, double partitions) {
        double shown = Math.min(1, partitions * ranking.limit().orElse(Long.MAX_VALUE) / Math.max(1, rows.size()));
        List<Object[]> fed = rows.rows().stream().map(Sample.Row::values).toList();
        return rows.with(StandInResults.of(ranking, fed, rows.size() / Math.max(1, partitions)))
                .scaled(shown);
    }

    /** A group has at most as many values as rows. */
    private Sample fedValues(Source.FedValues source) {
        var groups = (Store.Groups) scope.store(source.store());
        int keyWidth = groups.keyWidth();
        int column = keyWidth
                + groups.accumulators().stream().map(Accumulator::id).toList().indexOf(source.accumulator());
        return new Sample(of(source.store()).rows().stream()
                .map(row -> {
                    Object[] values = Arrays.copyOf(row.values(), keyWidth + 1);
                    values[keyWidth] = row.values()[column];
                    long count = Math.max(1, (Long) row.values()[keyWidth]);
                    return new Sample.Row(values, row.weight() * Math.sqrt(count), row.run());
                })
                .toList());
    }

    private Supply lookUp(Source.LookedUp source) {
        Source.Side own = source.rows();
        double partners = 0;
        double read = of(own.store()).size();
        double steps =
                read * (stepsToRead(own.store()) + Steps.COLUMN * own.columns().size());
        Sample rows = of(own.store()).where(own.filter()).select(own.columns());
        noteReach(source, own.store(), Double.POSITIVE_INFINITY);
        for (Source.Lookup lookup : source.lookups()) {
            StoreId store = lookup.side().store();
            var key = new Flow(source, Expression.TRUE, lookup.key(), Expression.ONE);
            List<Integer> parts =
                    IntStream.range(0, lookup.key().size()).boxed().toList();
            Sample sought = rows.select(lookup.key());
            double different = distinct.among(key, sought, parts);
            partners = Math.max(partners, new KeyCounts(sought, parts).rowsOfHottestKey());
            var found = new LookupSample(lookup, scope.store(store), of(store));
            rows = found.appendedTo(rows, different, shareOfDemandIn(lookup));
            double evenly = rows.size() * Math.min(1, of(store).size() / Math.max(1, different));
            noteReach(source, store, Math.max(evenly, found.rowsMatched(sought)));
            read += of(store).size();
            double each = Steps.LOOK_UP + Steps.COLUMN * lookup.side().columns().size();
            steps += of(store).size() * (stepsToRead(store) + each) + rows.size() * each;
        }
        pairsTested.put(source, rows);
        // A fork's sample has its old rows, so it lacks those that the patch lets in.
        double patched = Math.min(rows.size(), pairs.ofPatches(source));
        Sample passed = source.lookups().stream()
                        .allMatch(lookup -> of(lookup.side().store()).isWhole())
                ? rows.where(source.filter())
                : rows.whereMadeUp(source.filter(), own.columns().size());
        return new Supply(
                patched > passed.size() ? rows.resized(patched) : passed, read, steps, partners, 1, 0, patched, true);
    }

    /** Exclusions have few of the keys, but each for every shard that asks, so their size alone does not tell how few. */
    private OptionalDouble shareOfDemandIn(Source.Lookup lookup) {
        return scope.demandOfExclusions(lookup).stream()
                .mapToDouble(demand -> Math.min(
                        1,
                        of(lookup.side().store()).size()
                                / Math.max(1, of(demand).size())))
                .findFirst();
    }

    private Supply join(Source.Joined joined) {
        StoreId left = joined.left().store();
        StoreId right = joined.right().store();
        JoinSample.Stored lefts = sideOf(joined, joined.left());
        JoinSample.Stored rights = sideOf(joined, joined.right());
        double patched = pairs.ofPatches(joined, lefts, rights);
        // More pairs would only lessen an anti join's rows.
        JoinSample join = JoinSample.of(
                joined,
                lefts,
                rights,
                sampled -> joined.kind() == JoinKind.ANTI
                        ? JoinSample.Bounds.NONE
                        : pairs.ofRows(joined, lefts, rights, sampled).atLeast(patched));
        pairsTested.put(joined, join.tested());
        noteReach(joined, left, Double.POSITIVE_INFINITY);
        noteReach(joined, right, join.pairs());
        double rows = join.rows().size();
        double reading = of(left).size() * stepsToRead(left) + of(right).size() * stepsToRead(right);
        return new Supply(
                join.rows(),
                Math.max(of(left).size() + of(right).size(), rows),
                reading + join.pairs() * Steps.PAIR,
                join.partners(),
                join.evenPart(),
                join.unseenShare(),
                joined.kind().keepsRightColumns() ? patched * Math.min(1, rows / Math.max(1, join.pairs())) : patched,
                false);
    }

    private JoinSample.Stored sideOf(Source.Joined join, Source.Side side) {
        return new JoinSample.Stored(scope.store(side.store()), of(side.store()), keys.isUnique(join, side));
    }
}
