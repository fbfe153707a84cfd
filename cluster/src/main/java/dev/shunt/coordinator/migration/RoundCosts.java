package dev.shunt.coordinator.migration;

import dev.shunt.change.Budget;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.CostModel;
import dev.shunt.estimate.Forecast;
import dev.shunt.estimate.Judge;
import dev.shunt.estimate.Observations;
import dev.shunt.estimate.Scope;
import dev.shunt.estimate.sample.ExpressionTimer;
import dev.shunt.estimate.sample.SampleLimit;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.SetAsides;
import dev.shunt.planner.Plan;
import dev.shunt.storage.state.StateResources;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * What it would take to build stores that are behind from nothing: over their sources as they last saw them, and as those are now.
 * Catching up retracts rows of the first and inserts rows of the second. So it takes at least the difference of the two, and at most about their sum.
 */
record RoundCosts(Forecast before, Forecast now, long freeDiskBytes) {
    /** A build that takes this share of the old one is at most half the work of retracting the rest. */
    private static final double SHARE_LEFT_THAT_IS_BUILT = 1.0 / 3;

    private static final int TIMES_THE_MOST_EXPECTED = 2;

    /** Call it on the loop, once the shards have the group's images. Empty if some of them gave no samples. */
    static CompletableFuture<Optional<RoundCosts>> of(SetAside group, AdmissionMeans means) {
        Journal journal = means.term.state().journal();
        SetAsides setAside = means.term.ledger().setAside();
        Map<StoreId, StoreId> images = group.freeze().orElseThrow().images();
        return CompletableFuture.supplyAsync(
                        () -> setAside.plan(
                                means.plans.planner(),
                                journal,
                                journal.live().sources(),
                                SetAsideRebuilds.OPTIONS,
                                group.stores()),
                        means.background)
                .thenComposeAsync(plan -> of(plan, images, journal, means), means.term.loop());
    }

    private static CompletableFuture<Optional<RoundCosts>> of(
            Plan plan, Map<StoreId, StoreId> images, Journal journal, AdmissionMeans means) {
        var scope = new Scope(journal.live(), plan);
        List<StoreId> sources = scope.sampled();
        List<StoreId> withImages = Stream.concat(
                        sources.stream(),
                        sources.stream().filter(images::containsKey).map(images::get))
                .toList();
        return means.surveyor
                .survey(withImages, scope.closeLook(means.term.shape().shardCount()))
                .thenApplyAsync(
                        survey -> {
                            if (!survey.complete()) {
                                return Optional.empty();
                            }
                            Observations now = survey.observations();
                            var old = new HashMap<StoreId, List<SampledRows>>();
                            sources.forEach(
                                    store -> old.put(store, now.samples().get(images.getOrDefault(store, store))));
                            var before = new Observations(old, now.traffic(), now.shape(), now.freeDiskBytes());
                            return Optional.of(new RoundCosts(
                                    forecast(plan, scope, before, journal, means),
                                    forecast(plan, scope, now, journal, means),
                                    now.freeDiskBytes()));
                        },
                        means.background);
    }

    private static Forecast forecast(
            Plan plan, Scope scope, Observations observed, Journal journal, AdmissionMeans means) {
        return SampleLimit.call(() -> new CostModel(
                        plan,
                        scope,
                        observed,
                        means.surveyor.speedAfter(journal.history().reports()),
                        Budget.UNLIMITED,
                        ExpressionTimer.forAGlance(means.term.loop()::processorNanos))
                .forecast());
    }

    /** As when a write empties a large join. */
    boolean favoursABuild() {
        return now.estimate().seconds()
                < SHARE_LEFT_THAT_IS_BUILT * before.estimate().seconds();
    }

    /** Whether even what the stores gain is more than a disk has room for. */
    boolean outgrowsADisk() {
        return !hasRoomForABuild()
                && now.peakBytes() - before.peakBytes() > freeDiskBytes - StateResources.LEAST_FREE_BESIDE_BUILDS;
    }

    boolean hasRoomForABuild() {
        return Judge.objections(now, Budget.UNLIMITED, freeDiskBytes).stream().allMatch(Judge.Objection::dueToTraffic);
    }

    /** A round that takes longer has met something that the samples missed. */
    Duration longestCatchUp() {
        double seconds = before.estimate().seconds() + now.estimate().seconds();
        return Duration.ofMillis((long) Math.min(1000 * TIMES_THE_MOST_EXPECTED * seconds, Integer.MAX_VALUE));
    }
}
