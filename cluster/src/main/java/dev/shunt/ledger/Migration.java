package dev.shunt.ledger;

import dev.shunt.admin.DeclarationEdit;
import dev.shunt.admin.Initiator;
import dev.shunt.change.Budget;
import dev.shunt.change.Estimate;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.Forecast;
import dev.shunt.estimate.Pacing;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.PlanFootprint;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.value.Since;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A plan that was admitted.
 *
 * @param edits of the live definitions
 * @param undoes a sentence for each earlier migration that it undoes, perhaps without its author knowing
 * @param reservedDiskBytes what admission found room for on every node, and writers must leave to it
 * @param windowMillis its budget's, less the way back from a rebuild, which later migrations must leave it room to keep
 * @param options what it was asked for with, in case it must be planned again
 * @param unrehearsed the views to compare on real keys before the swap. Absent if there are none
 * @param awaitsRehearsal whether it began without one, and must pass one before the swap
 * @param declarations what its swap does to sources and sinks. Absent if nothing
 */
public record Migration(
        long id,
        Submission submission,
        Plan plan,
        PlanFootprint footprint,
        List<DefinitionEdit> edits,
        List<String> undoes,
        Estimate estimate,
        Pacing pacing,
        long reservedDiskBytes,
        Optional<Long> windowMillis,
        long startedAtMillis,
        PlanOptions options,
        Optional<List<String>> unrehearsed,
        boolean awaitsRehearsal,
        @Since(5) Optional<List<DeclarationEdit>> declarations) {
    /** One that leaves no view to be compared on real keys. */
    public Migration(
            long id,
            Submission submission,
            Plan plan,
            PlanFootprint footprint,
            List<DefinitionEdit> edits,
            List<String> undoes,
            Estimate estimate,
            Pacing pacing,
            long reservedDiskBytes,
            Optional<Long> windowMillis,
            long startedAtMillis,
            PlanOptions options) {
        this(
                id,
                submission,
                plan,
                footprint,
                edits,
                undoes,
                estimate,
                pacing,
                reservedDiskBytes,
                windowMillis,
                startedAtMillis,
                options,
                Optional.empty(),
                false,
                Optional.empty());
    }

    public List<DeclarationEdit> declarationEdits() {
        return declarations.orElse(List.of());
    }

    public String author() {
        return submission.author();
    }

    /** Whether only a promotion swaps it in. */
    public boolean hold() {
        return submission.hold();
    }

    /** The views that {@code shunt rebuild} named, if this is its migration. */
    public Optional<List<String>> rebuiltOnRequest() {
        return options.rebuilt();
    }

    /** The same change, by another plan. It keeps its share of the cluster, and the bounds that its budget was judged by. */
    public Migration carriedOutBy(Plan other, PlanFootprint itsFootprint, Forecast forecast) {
        Estimate bounded = options.budget().filter(Budget::limitsTimeOrSize).isPresent()
                ? forecast.estimate().withBounds(estimate.upperSeconds(), estimate.diskBytes(), estimate.memoryBytes())
                : forecast.estimate();
        return new Migration(
                id,
                submission,
                other,
                itsFootprint,
                edits,
                undoes,
                bounded,
                pacing,
                Math.max(reservedDiskBytes, forecast.diskToReserve(Budget.UNLIMITED)),
                windowMillis,
                startedAtMillis,
                options,
                unrehearsed,
                awaitsRehearsal,
                declarations);
    }

    Migration with(Plan other) {
        return new Migration(
                id,
                submission,
                other,
                footprint,
                edits,
                undoes,
                estimate,
                pacing,
                reservedDiskBytes,
                windowMillis,
                startedAtMillis,
                options,
                unrehearsed,
                awaitsRehearsal,
                declarations);
    }

    /** One that begins again is estimated at full pace, though it keeps its share of the cluster. */
    public double secondsAtItsPace(int shards) {
        double rows = (double) estimate.rowsRead() / shards;
        return Math.max(
                estimate.seconds(),
                pacing.allowedRowsPerSecond().map(rate -> rows / rate).orElse(0.0));
    }

    /**
     * Whether it has begun again, and what is left of its window only just holds its bound at full pace. Its share was judged for
     * one build. Making up for those that heavy writes have cost it is upkeep, as a catch-up is.
     */
    public boolean mustHurryAt(long nowMillis) {
        return options.budget().flatMap(Budget::cpuShare).isEmpty()
                && windowEndsAtMillis()
                        .filter(end -> end - nowMillis <= 1000 * estimate.upperSeconds())
                        .isPresent();
    }

    public Optional<Long> windowEndsAtMillis() {
        return windowMillis.map(window -> startedAtMillis + Math.min(window, Long.MAX_VALUE - startedAtMillis));
    }

    public Claim claim() {
        return Claim.of(plan, footprint);
    }

    public boolean needsFilling() {
        return needsFilling(plan);
    }

    public static boolean needsFilling(Plan plan) {
        // The coordinator asks at each event, and new stores come late.
        return plan.transition().stores().reversed().stream()
                .anyMatch(store -> store instanceof Store.Derived derived
                        && (derived.forkOf().isPresent()
                                || derived.inputs().stream()
                                        .anyMatch(input -> input.fill().isPresent())));
    }

    public boolean addsChecks() {
        return plan.work().values().stream().anyMatch(work -> !work.checks().isEmpty());
    }

    /**
     * For each view, the checks that it gains and that were there already, as in retained state. No backfill has judged
     * those. A new name may be a failing view's that is only renamed, so it gains only what no live view has.
     */
    public Map<String, List<StoreId>> retakenChecks(GraphVersion live) {
        var built = new HashSet<StoreId>();
        plan.work().values().forEach(work -> built.addAll(work.checks()));
        var inUse = new HashSet<StoreId>();
        live.catalog().relations().values().forEach(relation -> inUse.addAll(relation.checks()));
        var retaken = new LinkedHashMap<String, List<StoreId>>();
        plan.next().catalog().relations().forEach((view, relation) -> {
            Catalog.Readable before = live.catalog().relations().get(view);
            Collection<StoreId> had = before == null ? inUse : before.checks();
            List<StoreId> gained = relation.checks().stream()
                    .filter(check -> !built.contains(check) && !had.contains(check))
                    .toList();
            if (footprint.changed().contains(view) && !gained.isEmpty()) {
                retaken.put(view, gained);
            }
        });
        return retaken;
    }

    /** Why the new version must not go live: a row that fails one of the checks that it adds. */
    public Optional<String> obstacle(GraphVersion live, List<RowFailure> failures) {
        var added = new LinkedHashMap<String, List<StoreId>>();
        plan.work().forEach((view, work) -> added.put(view, work.checks()));
        added.entrySet().removeIf(view -> view.getValue().isEmpty() || isOnlyBuiltAgain(view.getKey(), live));
        return obstacle(added, failures);
    }

    /** It and all views above it stay as they are. Say, it was set aside together with an edited view, as all are after a conversion. */
    private boolean isOnlyBuiltAgain(String view, GraphVersion live) {
        var seen = new HashSet<String>();
        var open = new ArrayDeque<>(List.of(view));
        while (!open.isEmpty()) {
            String name = open.remove();
            Optional<ViewDigest> before = Optional.ofNullable(live.views().get(name));
            if (footprint.edited().contains(name)
                    || !before.equals(Optional.ofNullable(plan.next().views().get(name)))) {
                return false;
            }
            before.ifPresent(
                    digest -> digest.inputs().stream().filter(seen::add).forEach(open::add));
        }
        return !footprint.edited().contains(Definition.TimeZone.NAME);
    }

    /** The same, for some views' checks. */
    public Optional<String> obstacle(Map<String, List<StoreId>> checks, List<RowFailure> failures) {
        // One that edits nothing only builds live views again. If such a view fails, it does so on read.
        if (edits.isEmpty() || submission.initiator() == Initiator.RESTORE) {
            return Optional.empty();
        }
        return describe(checks, failures);
    }

    static Optional<String> describe(Map<String, List<StoreId>> checks, List<RowFailure> failures) {
        return checks.entrySet().stream()
                .flatMap(view -> failures.stream()
                        .filter(failure -> view.getValue().contains(failure.check()))
                        .map(failure -> "%s fails on the row %s: %s"
                                .formatted(view.getKey(), failure.row(), failure.message())))
                .findFirst();
    }
}
