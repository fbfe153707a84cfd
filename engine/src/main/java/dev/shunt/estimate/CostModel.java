package dev.shunt.estimate;

import dev.shunt.change.Budget;
import dev.shunt.change.Estimate;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.ExpressionTimer;
import dev.shunt.estimate.sample.KeyScan;
import dev.shunt.planner.Plan;
import dev.shunt.work.Credits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Turns the count of a plan's work into seconds and bytes. */
public final class CostModel {
    /** Finding a node gone, starting a generation, and redoing what no checkpoint held. */
    static final double FAILOVER_SECONDS = 6;

    /** Fills keep about this part of the time however busy the cluster is. */
    private static final double LEAST_SHARE = 0.25;

    /** They pause for up to half of a long epoch, and then keep only this. */
    private static final double LEAST_SHARE_OF_LONG_EPOCHS = Credits.LEAST_SHARE;

    /** For most of an epoch most cores wait for the slowest, so only this part of the time in epochs is lost to fills. */
    private static final double LOAD_THAT_STAYS = 0.35;

    /** An epoch may take this long however few rows it has. Fewer and longer epochs save that. */
    static final double SECONDS_OF_AN_EMPTY_EPOCH = 0.1;

    /** Long epochs show that writes nearly fill the cores. If they take a second, a burst leaves backfills about a sixth. */
    private static final double SLOWING_PER_EPOCH_SECOND = 5.5;

    /** The epoch that is running when the migration begins. Its fills then go first, and its swap needs none. */
    private static final int EPOCHS_OF_WAITING = 1;

    /** A stage after the first waits for a poll and two epochs without writes, and for a part of one with them. */
    private static final double STAGE_SECONDS = 0.06;

    private static final double EPOCHS_OF_A_STAGE = 0.5;

    private static final double SECONDS_WORTH_A_WARNING = 2;

    /** The whole migration's, as expected; {@code leastShare} is that of its bound. */
    private record Timing(double seconds, double share, double leastShare) {}

    private final Plan plan;
    private final Observations observed;
    private final Speed speed;
    private final double cpuShare;
    private final Footprint footprint;
    private final WorkCount count;
    private final Optional<WorkCount> wayBack;
    private final Replacement replacement;
    private final int shards;

    public CostModel(Plan plan, Scope scope, Observations observed, Speed speed, Budget budget, ExpressionTimer timer) {
        this(
                plan,
                new Footprint(
                        new WorkCount(scope, observed, budget, timer),
                        new RetainedState(plan.next()).growthBytes(observed),
                        observed.shape().shardCount(),
                        observed.shape().staying().size()),
                scope.wayBack().map(back -> new WorkCount(back, observed, budget, timer)),
                new Replacement(scope, observed, timer),
                observed,
                speed,
                budget.cpuShare().orElse(1.0));
    }

    private CostModel(
            Plan plan,
            Footprint footprint,
            Optional<WorkCount> wayBack,
            Replacement replacement,
            Observations observed,
            Speed speed,
            double cpuShare) {
        this.plan = plan;
        this.observed = observed;
        this.speed = speed.forWorkOf(footprint.count().steps() / footprint.shards());
        this.cpuShare = cpuShare;
        this.wayBack = wayBack;
        this.replacement = replacement;
        this.footprint = footprint;
        count = footprint.count();
        shards = footprint.shards();
    }

    CostModel withShare(double share) {
        return new CostModel(plan, footprint, wayBack, replacement, observed, speed, share);
    }

    /** More nodes hold less each. They are not taken to be faster, as a shard may have a core of its own already. */
    CostModel withNodes(int more) {
        return new CostModel(plan, footprint.on(more), wayBack, replacement, observed, speed, cpuShare);
    }

    CostModel retainingNothing() {
        return new CostModel(plan, footprint.retainingNothing(), wayBack, replacement, observed, speed, cpuShare);
    }

    /** The scans that would bound what the samples cannot. With their results the model is to be made again. */
    public List<KeyScan> scansWanted() {
        return scansWanted(forecast());
    }

    /** The same, given this model's forecast. */
    public List<KeyScan> scansWanted(Forecast forecast) {
        boolean isNearTheFreeDisk = forecast.isNear(observed.freeDiskBytes());
        return Stream.concat(Stream.of(count), wayBack.stream())
                .flatMap(work -> work.scansWanted(isNearTheFreeDisk).stream())
                .distinct()
                .toList();
    }

    WorkCount count() {
        return count;
    }

    Observations observed() {
        return observed;
    }

    /** {@code epochSeconds} of them are waits for epochs. Those have been measured, so a new cluster doubts them no more than an old one. */
    static double upperSeconds(double seconds, double epochSeconds, Speed speed) {
        return (seconds - epochSeconds) * speed.doubt() + epochSeconds * Speed.LEAST_DOUBT + FAILOVER_SECONDS;
    }

    public ForkChoice forkChoice() {
        return ForkChoice.of(plan, count.hopeful(), this::secondsFor);
    }

    public Forecast forecast() {
        double upkeep = secondsFor(count.total(work -> work.upkeepSteps));
        double freed = freedShare();
        // On average half of the added state has been filled, and must be kept fresh out of the same share.
        double spare =
                Math.max(LEAST_SHARE, 1 - LOAD_THAT_STAYS * (observed.traffic().load() - freed + upkeep / 2));
        double allowed = Math.max(cpuShare + freed - upkeep / 2, cpuShare / 2);
        double share = cpuShare < 1 ? Math.min(spare, allowed) : spare;
        double stepsPerShard = (count.steps()
                        + count.total(this::waitForHotShard)
                        + sum(count.fills().values(), this::waitForHotScan))
                / shards;
        double workSeconds = stepsPerShard / speed.stepsPerSecond();
        int laterStages = Math.max(0, count.stages() - 1);
        double epochSeconds = (EPOCHS_OF_WAITING + laterStages * EPOCHS_OF_A_STAGE)
                * observed.traffic().epochSeconds();
        double waitSeconds = epochSeconds + laterStages * STAGE_SECONDS + speed.warmUpSeconds(workSeconds);
        // A pace and a bound must hold even if the expressions really are as slow as they were timed.
        double likelyWork = workSeconds
                - (share < spare
                        ? 0
                        : secondsFor(speed.stepsOfColdCode(
                                count.total(work -> work.timedSteps), count.charge(), count.wasTimedBriefly())));
        double seconds = speed.overheadSeconds() + waitSeconds + likelyWork / share;
        double leastShare = Math.min(share, shareInABurst(upkeep - freed));
        double slowSeconds = speed.overheadSeconds() + waitSeconds + workSeconds / leastShare;
        double rowsWritten = count.total(work -> work.rowsWrittenIn(seconds));

        var estimate = new Estimate(
                seconds,
                upperSeconds(slowSeconds, epochSeconds, speed),
                (long) sum(count.fills().values(), fill -> fill.supply().entriesRead()),
                (long) rowsWritten,
                footprint.diskBound(Math.min(slowSeconds, 2 * seconds), speed.diskDoubt()),
                (long) footprint.memoryBound(seconds),
                upkeep(upkeep, cpuShare + freed, hottestRow()),
                new Estimate.Basis(share < spare ? 0 : stepsToLearnFrom(stepsPerShard), share, waitSeconds, (long)
                        footprint.diskBytes(seconds)),
                tables(new Timing(seconds, share, leastShare)));
        Pacing pacing = pacing(share < spare ? Optional.of(workSeconds / share) : Optional.empty());
        return new Forecast(
                estimate,
                pacing,
                upkeep - freed,
                BestDay.of(count, replacement, observed, speed),
                (long) footprint.peakBytes(seconds),
                wayBack.map(back -> secondsBack(back, pacing)).orElse(0.0));
    }

    /**
     * Timing errs on the long side, which must not make the cluster seem fast, so only counted steps are learnt from. Where
     * expressions are most of the work, their time would make it seem slow, and then nothing is.
     */
    private double stepsToLearnFrom(double stepsPerShard) {
        double timed = count.total(work -> work.timedSteps) / shards;
        return 2 * timed > stepsPerShard ? 0 : stepsPerShard - timed;
    }

    /** The bound on rolling a rebuild back. That keeps the pace of the way there, which has allowed for the failover. */
    private double secondsBack(WorkCount back, Pacing pacing) {
        Plan restoration = plan.rebuild().orElseThrow().restoration();
        var model = new CostModel(
                restoration,
                new Footprint(back, 0, shards, footprint.nodes()),
                Optional.empty(),
                replacement,
                observed,
                speed,
                1);
        double rowsPerShard = back.charge() / shards;
        double heldBack = pacing.allowedRowsPerSecond()
                .map(allowed -> rowsPerShard / allowed)
                .orElse(0.0);
        return model.forecast().estimate().upperSeconds() - FAILOVER_SECONDS + heldBack;
    }

    private double loadThatIsKept() {
        double freedRows = observed.traffic().rowsPerSecondOutside(plan.next().dataflow());
        return observed.traffic().load()
                * (1 - freedRows / Math.max(1, observed.traffic().allRowsPerSecond()));
    }

    /** Fills give way to writes, so near saturation a few more writes slow them many times over. */
    private double shareInABurst(double upkeep) {
        double forRows = Math.max(0, writeEpochWith(upkeep) - SECONDS_OF_AN_EMPTY_EPOCH);
        return Math.max(LEAST_SHARE_OF_LONG_EPOCHS, 1 / (1 + SLOWING_PER_EPOCH_SECOND * forRows));
    }

    /** How long an epoch of writes takes once it keeps the added state fresh too. */
    private double writeEpochWith(double upkeep) {
        Observations.Traffic traffic = observed.traffic();
        return traffic.load() == 0 ? 0 : traffic.epochSeconds() * (1 + Math.max(0, upkeep) / traffic.load());
    }

    /** The part of the cluster that a rebuild frees by stopping stores, and may use on top of its own share. */
    private double freedShare() {
        double rows = plan.rebuild().isEmpty() ? 0 : observed.traffic().rowsPerSecondOutside(plan.transition());
        return Math.min(secondsFor(Steps.ofChanges(rows)), observed.traffic().load());
    }

    private double secondsFor(double steps) {
        return steps / shards / speed.stepsPerSecond();
    }

    /** The steps that the other shards could have taken while the fullest writes its rows. */
    private double waitForHotShard(WorkCount.StoreWork work) {
        return (work.skew.ofFullestShard(shards) - 1) * work.rowsWritten * Steps.ofBackfill(0, 1);
    }

    /** The same while one shard goes through the rows of a join's hottest key. */
    private double waitForHotScan(WorkCount.Fill fill) {
        return Math.max(
                        0,
                        fill.supply().partnersOnOneShard() * shards
                                - fill.supply().rows().size())
                * Steps.PAIR;
    }

    private Estimate.Upkeep upkeep(double share, double allowed, Optional<Estimate.HotRow> hotRow) {
        double load = observed.traffic().load();
        double arriving = count.arrivalsPerSecond();
        return new Estimate.Upkeep(
                Math.round(arriving),
                share == 0 ? 0 : Math.round(arriving * allowed / share),
                load,
                loadThatIsKept() + share,
                hotRow);
    }

    private List<Estimate.Table> tables(Timing timing) {
        var tables = new ArrayList<Estimate.Table>();
        plan.work().forEach((view, work) -> {
            List<WorkCount.Fill> scans = present(work.fills(), count.fills());
            List<WorkCount.StoreWork> stores = present(work.stores(), count.stores());
            double workSeconds = secondsFor(sum(scans, scan -> scan.supply().steps() + waitForHotScan(scan))
                    + sum(stores, store -> store.steps + waitForHotShard(store)));
            tables.add(new Estimate.Table(
                    view,
                    (long) sum(scans, scan -> scan.supply().entriesRead()),
                    (long) sum(stores, store -> store.rowsWrittenIn(timing.seconds)),
                    workSeconds / timing.share,
                    speed.doubt() * workSeconds / timing.leastShare,
                    (long) (speed.diskDoubt()
                            * sum(
                                    stores,
                                    store -> footprint.diskBytes(store, timing.seconds)
                                            + footprint.changelogBytes(store))),
                    (long) sum(stores, store -> footprint.memoryBound(store, timing.seconds)),
                    secondsFor(sum(stores, store -> store.upkeepSteps)),
                    (long) sum(stores, store -> store.changelogRows)));
        });
        return tables;
    }

    /** {@code spreadOver} is present if the fills must not end sooner than in so many seconds. */
    private Pacing pacing(Optional<Double> spreadOver) {
        double rowsPerShard = count.charge() / shards;
        return new Pacing(spreadOver.filter(_ -> rowsPerShard > 0).map(seconds -> rowsPerShard / seconds));
    }

    private Optional<Estimate.HotRow> hottestRow() {
        return count.fills().values().stream()
                .max(Comparator.comparingDouble(scan -> scan.stepsOfHottestRow(shards)))
                .map(scan -> new Estimate.HotRow(
                        viewOf(scan.target()),
                        (long) scan.supply().partners(),
                        scan.stepsOfHottestRow(shards) / speed.stepsPerSecond()))
                .filter(row -> row.seconds() > SECONDS_WORTH_A_WARNING);
    }

    private String viewOf(StoreId store) {
        return plan.work().entrySet().stream()
                .filter(view -> view.getValue().stores().contains(store))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse("a view");
    }

    private static <K, V> List<V> present(List<K> keys, Map<K, V> values) {
        return keys.stream().filter(values::containsKey).map(values::get).toList();
    }

    private static <T> double sum(Collection<T> items, ToDoubleFunction<T> amount) {
        return items.stream().mapToDouble(amount).sum();
    }
}
