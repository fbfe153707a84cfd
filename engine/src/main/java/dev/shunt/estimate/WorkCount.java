package dev.shunt.estimate;

import dev.shunt.change.Budget;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.estimate.sample.ExpressionTimer;
import dev.shunt.estimate.sample.KeyScan;
import dev.shunt.estimate.sample.Sample;
import dev.shunt.expression.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * Counts a transition's work by following samples down it. A fill pays for all the rows of its source. An input also pays
 * for the changes of its source: once for those that the migration makes, and for ever for those that writers make.
 */
final class WorkCount {
    /** A change retracts one row and gives another. */
    static final int ROWS_OF_A_CHANGE = 2;

    /** Expressions are timed with the care that so long a run of the present writes is worth. */
    private static final double SECONDS_OF_UPKEEP = 60;

    /** One added input, and what it does for each row of its source. Its writes are shared among {@code sharers} inputs. */
    record InputWork(
            StoreInput input,
            StoreId target,
            ExpectedContents.Supply supply,
            double expressionSteps,
            Writes writes,
            long sharers) {
        Source source() {
            return input.flow().source();
        }

        double sourceRows() {
            return supply.rows().size();
        }

        /** For a row that a backfill reads. */
        double steps() {
            return Steps.FILTER
                    + expressionSteps
                    + writes.aggregated() * Steps.feed(columns())
                    + writes.shuffled() * Steps.shuffle(columns())
                    + writes.stored() * Steps.pack(columns());
        }

        /** For a row that a writer changes. */
        double stepsOfAChange() {
            return Steps.CHANGE + expressionSteps + writes.ofAChange() * Steps.WRITE;
        }

        /** Those that a backfill handles. */
        private int columns() {
            return (int) Math.ceil(input.flow().columns().size() * writes.filledShare());
        }
    }

    /**
     * The inputs of one fill.
     *
     * @param stepsPerChange what they take together for each row of the source that a writer changes
     */
    record Fill(ExpectedContents.Supply supply, StoreId target, int inputs, double stepsPerChange) {
        /** What a change to the row with the most partners sets off on each shard that reads them. All shards share the rest. */
        double stepsOfHottestRow(int shards) {
            double reading = (Steps.READ + Steps.PAIR + ROWS_OF_A_CHANGE * inputs * Steps.feed(3))
                    / (supply.isSpread() ? shards : 1);
            return supply.partners() * (reading + ROWS_OF_A_CHANGE * stepsPerChange / shards);
        }

        private Fill plus(Fill other) {
            return new Fill(supply, target, inputs + other.inputs, stepsPerChange + other.stepsPerChange);
        }
    }

    /** The migration's work on one store, and the work of keeping it fresh each second. */
    static final class StoreWork {
        /** How many backfills must follow one another, up to and including its own. */
        int stage;

        double steps;

        /** For a fork, the same with its scans. */
        double stepsAsFork;

        /** Likewise if it were built from nothing, from the inputs that will keep it fresh. */
        double stepsAnew;

        /** For a fork, the rows that it is fed to retract or insert, less those that cancel, and those that a build would be fed. */
        double rowsPatched;

        double rowsAnew;

        /** Those that it starts with, or if it is new, those that it ends with. */
        double rows;

        double rowsWritten;
        double rowBytes;

        /** Packed, of the runs that stay, and of all that is sorted for them. */
        double storedBytes;

        double shuffledBytes;

        /** The same if a scan added up nothing before it sent its rows, as when a pace keeps its pieces small. */
        double fedBytes;

        double upkeepSteps;
        /** Those of {@link #steps} that were timed, and not counted. */
        double timedSteps;

        double leastUpkeepSteps;

        /** Those of them that the passing of time takes. */
        double leastClockSteps;

        double changesPerSecond;

        /** What a new changelog grows to, at the present rate of writes. */
        double changelogBytes;

        /** For an output, the rows of its view. */
        double changelogRows;

        /** The rows that the migration changes, which the stores below then take. */
        private ChangedRows migrated = ChangedRows.NONE;
        /** The rows that writers change each second. */
        private ChangedRows traffic = ChangedRows.NONE;

        private ChangedRows leastTraffic = ChangedRows.NONE;

        Skew skew = Skew.NONE;

        /** Whether it retracts the rows of one source and takes those of another, whose samples cannot cancel. */
        private boolean mayDifferLess;

        /** Writers change the store too while the migration runs. */
        double rowsWrittenIn(double seconds) {
            return rowsWritten + changesPerSecond * seconds;
        }
    }

    private final Scope scope;
    private final Observations observed;
    private final ExpectedContents contents;
    private final ExpressionCosts expressions;
    private final ClockChanges clock;
    private final List<InputWork> edges = new ArrayList<>();
    private final Map<StoreId, StoreWork> stores = new LinkedHashMap<>();
    private final Map<Integer, Fill> fills = new LinkedHashMap<>();

    /** The sources whose changes have been paid for: those of the migration, and those of writers. Their inputs share them. */
    private final Set<Source> patchedSources = new HashSet<>();

    private final Set<Source> probedSources = new HashSet<>();
    private int stages;
    private double charge;
    private final Map<Integer, Double> chargeByStage = new HashMap<>();
    private final boolean isHopeful;

    WorkCount(Scope scope, Observations observed, Budget budget, ExpressionTimer timer) {
        this(scope, observed, new ExpectedContents(scope, observed, budget), timer);
    }

    private WorkCount(Scope scope, Observations observed, ExpectedContents contents, ExpressionTimer timer) {
        this(scope, observed, contents, new ExpressionCosts(scope, contents, timer), false);
    }

    private WorkCount(
            Scope scope,
            Observations observed,
            ExpectedContents contents,
            ExpressionCosts expressions,
            boolean isHopeful) {
        this.scope = scope;
        this.observed = observed;
        this.contents = contents;
        this.expressions = expressions;
        this.isHopeful = isHopeful;
        clock = new ClockChanges(scope, observed.shape().shardCount());
        scope.added().forEach((id, inputs) -> count((Store.Derived) scope.store(id), inputs));
    }

    /**
     * The same, if a store that is computed again into a fork differs only where the samples show that it does. A bound has to assume that
     * all of it differs. A choice does better to hope: a fork that is wrong costs twice a build, and one that is right can save nearly all.
     */
    WorkCount hopeful() {
        return stores.values().stream().anyMatch(work -> work.mayDifferLess)
                ? new WorkCount(scope, observed, contents, expressions, true)
                : this;
    }

    Scope scope() {
        return scope;
    }

    Map<StoreId, StoreWork> stores() {
        return stores;
    }

    Map<Integer, Fill> fills() {
        return fills;
    }

    List<KeyScan> scansWanted(boolean isNearTheFreeDisk) {
        return contents.scansWanted(isNearTheFreeDisk);
    }

    boolean wasTimedBriefly() {
        return expressions.areTimedBriefly();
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
                        .mapToDouble(fill -> fill.supply.steps())
                        .sum();
    }

    double leastUpkeepSteps() {
        return total(work -> work.leastUpkeepSteps);
    }

    /** What the engine takes from a paced migration's allowance: each row that it reads, once for every input. */
    double charge() {
        return charge;
    }

    /** How many backfills must follow one another, at the most. */
    int stages() {
        return stages;
    }

    /** The part of the migration's time that a stage may take. A pace is in rows read, so one that reads most of them takes most of it. */
    double partOfTheTime(int stage) {
        return Math.max(1.0 / Math.max(1, stages), chargeByStage.get(stage) / Math.max(1, charge));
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
        double chargeBefore = charge;
        Optional<StoreId> holder = scope.holderOf(store.id());
        if (isHopeful) {
            work.rows = rowsOf(store.id());
        } else if (holder.isEmpty()) {
            contents.define(store, inputs);
            work.rows = rowsOf(store.id());
        } else {
            work.rows = contents.heldRows(store.id());
            if (store instanceof Store.Groups groups) {
                contents.extend(groups, inputs);
            }
        }
        work.skew = skew(store, inputs);
        double uncancelled = store.forkOf().isPresent() ? contents.uncancelledShare(inputs) : 1;
        work.mayDifferLess = store.forkOf().isPresent() && ExpectedContents.exchangesSources(inputs);
        if (isHopeful && work.mayDifferLess) {
            uncancelled = Math.min(uncancelled, contents.leastUncancelledShare(store, inputs));
        }
        int firstEdge = edges.size();
        for (StoreInput input : inputs) {
            InputWork edge = workOf(store, input, sharers(store, input, inputs));
            edges.add(edge);
            chargeBackfill(edge, work, uncancelled);
            chargeUpkeep(edge, work);
            chargeJoin(edge, work);
        }
        if (store.forkOf().isPresent() && holder.isPresent()) {
            if (!isHopeful) {
                contents.patch(store, inputs, work.migrated.rows());
            }
            if (store instanceof Store.Ranking ranking) {
                work.migrated = withNeighbours(ranking, inputs, work.migrated);
            }
        }
        holder.ifPresent(live -> {
            work.traffic = trafficOf(live);
            work.leastTraffic = work.traffic;
        });
        clock.of(store.id()).ifPresent(ticks -> {
            work.traffic = ticks;
            work.leastTraffic = ticks;
        });
        work.changesPerSecond = work.traffic.rows();
        if (store instanceof Store.Output output) {
            work.changelogRows = inputs.stream()
                    .filter(input -> !output.predecessor()
                            .<Source>map(Source.Stored::new)
                            .equals(Optional.of(input.flow().source())))
                    .mapToDouble(input -> contents.givenBy(input).size())
                    .sum();
        }
        if (store instanceof Store.Output output && output.predecessor().isEmpty()) {
            // Most changes retract one row and insert another.
            work.changelogBytes = 2 * work.changesPerSecond * work.rowBytes * output.keptMillis() / 1000;
        }
        if (store.forkOf().isPresent()) {
            compareWithBuilding(edges.subList(firstEdge, edges.size()), work, uncancelled);
        }
        work.steps += work.stage == 0 ? 0 : Steps.STORE * observed.shape().shardCount();
        stages = Math.max(stages, work.stage);
        chargeByStage.merge(work.stage, charge - chargeBefore, Double::sum);
        stores.put(store.id(), work);
    }

    /** A fork's inputs add up to those that a build would have, so a source whose rows come to nothing would not be read. */
    private void compareWithBuilding(List<InputWork> own, StoreWork work, double uncancelled) {
        var netRows = new LinkedHashMap<Source, Double>();
        var scanned = new HashSet<Source>();
        work.stepsAsFork = work.steps;
        for (InputWork edge : own) {
            double rows = Arrays.stream(contents.signedWeights(edge.input)).sum();
            netRows.merge(edge.source(), rows, Double::sum);
            work.rowsAnew += rows;
            work.rowsPatched += contents.givenBy(edge.input).size()
                    * (edge.input.fill().isPresent()
                            ? uncancelled
                            : ROWS_OF_A_CHANGE * Math.min(1, turnover(edge.source(), this::migrated)));
            work.stepsAnew +=
                    rows / Math.max(1, contents.givenBy(edge.input).size()) * edge.sourceRows() * edge.steps();
            if (edge.input.fill().isPresent()) {
                work.stepsAsFork += (scanned.add(edge.source()) ? edge.supply.steps() : 0)
                        - (1 - uncancelled) * edge.sourceRows() * edge.writes.stored() * Steps.pack(edge.columns());
            }
        }
        netRows.forEach((source, rows) ->
                work.stepsAnew += rows > 0.5 ? contents.of(source).steps() : 0);
    }

    /** Taking out one payment changes the running total of all that come after it. */
    private ChangedRows withNeighbours(Store.Ranking ranking, List<StoreInput> inputs, ChangedRows patched) {
        if (ranking.limit().isPresent()) {
            return patched;
        }
        double rows = Math.max(1, rowsOf(ranking.id()) * TouchedPartitions.share(ranking, inputs, scope, contents));
        return patched.atLeast(-rows * Math.expm1(-patched.rows() * contents.rowsAffectedByOne(ranking) / rows));
    }

    private InputWork workOf(Store.Derived store, StoreInput input, long sharers) {
        ExpectedContents.Supply supply = contents.of(input.flow().source());
        double rows = Math.max(1, supply.rows().size());

        Writes writes =
                Writes.of(store, input, sharers, contents, observed.shape().shardCount());
        double computing =
                expressions.perRow(store, input, passesOver(input.flow().source()));
        return new InputWork(input, store.id(), supply, computing, writes.dividedBy(rows), sharers);
    }

    /** @param uncancelled the part of a fill's rows that no other fill of the store retracts */
    private void chargeBackfill(InputWork edge, StoreWork work, double uncancelled) {
        OptionalInt fill = edge.input.fill();
        // However the changes above add up, each row of the source changes at most once.
        ChangedRows migrated = fill.isPresent()
                ? ChangedRows.of(
                        edge.source().stores().findFirst().map(StoreId::number).orElse(0), edge.sourceRows())
                : changes(edge, this::migrated).atMost(edge.sourceRows()).atLeast(edge.supply.patchedRows());
        double rows = migrated.rows() * (fill.isPresent() ? 1 : ROWS_OF_A_CHANGE);
        fill.ifPresent(number ->
                fills.merge(number, new Fill(edge.supply, edge.target, 1, edge.stepsOfAChange()), Fill::plus));
        if (fill.isEmpty() && patchedSources.add(edge.source())) {
            work.steps += stepsToFind(edge, rows);
        }
        double read = edge.supply.entriesRead();
        charge += fill.isPresent() ? read : rows * read / Math.max(1, edge.sourceRows());
        work.steps += rows * edge.steps();
        work.timedSteps += rows * edge.expressionSteps;
        int above = Scope.storesOf(edge.source()).stream()
                .mapToInt(store -> stores.containsKey(store) ? stores.get(store).stage : 0)
                .max()
                .orElse(0);
        work.stage = Math.max(work.stage, fill.isPresent() || above > 0 ? above + 1 : 0);
        chargeRuns(edge, work, migrated, uncancelled);
    }

    private void chargeRuns(InputWork edge, StoreWork work, ChangedRows migrated, double uncancelled) {
        OptionalInt fill = edge.input.fill();
        double rows = migrated.rows() * (fill.isPresent() ? 1 : ROWS_OF_A_CHANGE);
        double keysOfEach = fill.isPresent() ? uncancelled * edge.writes.keys() : keysOfEach(edge, migrated.rows());
        double stored =
                edge.writes.keys() == 0 ? 0 : migrated.rows() * keysOfEach * edge.writes.stored() / edge.writes.keys();
        work.rowBytes = Math.max(work.rowBytes, edge.writes.rowBytes());
        double rowBytes = edge.writes.rowBytes() * edge.writes.filledShare();
        work.steps += rows * edge.writes.shuffled() * Steps.text(edge.columns(), rowBytes);
        work.rowsWritten += stored == 0 ? 0 : stored * edge.writes.reported() / edge.writes.stored();
        work.storedBytes += stored
                * rowBytes
                * (fill.isPresent() || scope.store(edge.target) instanceof Store.Groups ? 1 : ROWS_OF_A_CHANGE);
        work.shuffledBytes += rows * uncancelled * edge.writes.shuffled() * rowBytes;
        work.fedBytes += rows
                * uncancelled
                * Math.max(edge.writes.shuffled(), edge.writes.aggregated() / edge.sharers)
                * rowBytes;
        if (scope.store(edge.target).forkOf().isPresent() || fill.isEmpty()) {
            work.migrated = combined(edge, work.migrated, migrated.times(keysOfEach * edge.sharers));
        }
    }

    /** Below a patch, the rows that differ are looked up before and after, unless scanning the source twice is cheaper. */
    private static double stepsToFind(InputWork edge, double rows) {
        double scanning = edge.supply.steps() + edge.sourceRows() * edge.steps();
        return Math.min(rows * Steps.PROBE, 2 * scanning);
    }

    private void chargeUpkeep(InputWork edge, StoreWork work) {
        double probes = probedSources.add(edge.source())
                ? Steps.PROBE
                        * switch (edge.source()) {
                            case Source.Joined _ -> 1;
                            case Source.LookedUp source -> source.lookups().size();
                            case Source.Unit _, Source.Stored _, Source.FedValues _ -> 0;
                        }
                : 0;
        double stepsOfEach = edge.stepsOfAChange() + probes;
        Function<StoreId, ChangedRows> expected = reaching(edge.source(), this::traffic);
        work.upkeepSteps += changes(edge, expected).rows() * stepsOfEach;
        work.traffic = combined(edge, work.traffic, written(edge, expected));

        Function<StoreId, ChangedRows> least =
                reaching(edge.source(), store -> leastTraffic(store).times(leastPart(edge)));
        ChangedRows fewest = changes(edge, least);
        work.leastUpkeepSteps += fewest.rows() * stepsOfEach;
        work.leastClockSteps += fewest.rowsOfTheClock() * stepsOfEach;
        work.leastTraffic = combined(edge, work.leastTraffic, written(edge, least));
    }

    /** The changes of an outer side do not reach the rows that have no partner there. */
    private Function<StoreId, ChangedRows> reaching(Source source, Function<StoreId, ChangedRows> changesOfStore) {
        return store -> changesOfStore.apply(store).times(contents.shareReachedBy(store, source));
    }

    private ChangedRows written(InputWork edge, Function<StoreId, ChangedRows> changesOfStore) {
        return changes(
                        edge,
                        store -> changesOfStore
                                .apply(store)
                                .withTheClockTimes(ClockChanges.sharePassedOn(edge.input.flow(), store)))
                .times(edge.writes.ofAChange() * edge.sharers);
    }

    /** For the expressions of the input's join, and for the wait while one shard computes those of its hottest key. */
    private void chargeJoin(InputWork edge, StoreWork work) {
        double steps = expressions.ofJoin(edge.input, passesOver(edge.source()));
        double hottest = Math.min(edge.supply.partnersOnOneShard(), edge.sourceRows())
                * observed.shape().shardCount();
        double once = edge.input.fill().isPresent()
                ? steps + Math.max(0, hottest - edge.sourceRows()) * edge.expressionSteps
                : ROWS_OF_A_CHANGE * steps * Math.min(1, turnover(edge.source(), this::migrated));
        work.steps += once;
        work.timedSteps += once;
        work.upkeepSteps += steps * turnover(edge.source(), reaching(edge.source(), this::traffic));
        work.leastUpkeepSteps +=
                steps * turnover(edge.source(), reaching(edge.source(), this::leastTraffic)) * leastPart(edge);
    }

    /** If the cluster is keeping up with such a join, it may well be that no write goes to its hot keys. Nor need any go to a rare one. */
    private double leastPart(InputWork edge) {
        return (scope.isKeptFresh(edge.source()) ? edge.supply.evenPart() : 1) * (1 - edge.supply.unseenShare());
    }

    private double passesOver(Source source) {
        return 1 + SECONDS_OF_UPKEEP * turnover(source, reaching(source, this::traffic));
    }

    /** The part of a source's rows that change. */
    private double turnover(Source source, Function<StoreId, ChangedRows> changesOfStore) {
        return changes(source, 1, changesOfStore).rows();
    }

    /** A few changed rows fall into a group each. The more there are, the more of them share one. */
    private double keysOfEach(InputWork edge, double changedRows) {
        double passing = edge.writes.aggregated();
        double groups = edge.writes.keys() * edge.sharers() * edge.sourceRows();
        if (!(scope.store(edge.target) instanceof Store.Groups) || changedRows * passing * groups == 0) {
            return edge.writes.keys();
        }
        double untouched = Math.pow(
                Math.max(0, 1 - (movesToAnotherGroup(edge) ? 2 : 1) * changedRows / edge.sourceRows()),
                edge.sourceRows() * passing / groups);
        return groups * (1 - untouched) / changedRows / edge.sharers();
    }

    /** As when groups are counted by their totals, so that a new total leaves one group and enters another. */
    private boolean movesToAnotherGroup(InputWork edge) {
        return edge.source() instanceof Source.Stored(StoreId store)
                && scope.store(store) instanceof Store.Groups above
                && scope.store(edge.target).keyColumns().stream()
                        .anyMatch(column ->
                                Expressions.columns(edge.input.flow().columns().get(column))
                                                .length()
                                        > above.keyWidth());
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
        return (stores.containsKey(store) ? stores.get(store).leastTraffic : trafficOf(store)).withOneCauseOfWrites();
    }

    private ChangedRows trafficOf(StoreId live) {
        return clock.of(live)
                .orElseGet(
                        () -> ChangedRows.of(live.number(), observed.traffic().of(live)));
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

    /** A partition lies on one shard with all its rows, also those beyond a limit. A store that is spread by a home is as even as its source. */
    private Skew skew(Store.Derived store, List<StoreInput> inputs) {
        if (inputs.isEmpty() || ExpectedContents.isSpreadByHome(inputs.getFirst())) {
            return Skew.NONE;
        }
        Sample rows = store instanceof Store.Ranking ? contents.givenBy(inputs.getFirst()) : contents.of(store.id());
        return Skew.of(rows, store.keyColumns().subList(0, store.partitionWidth()));
    }
}
