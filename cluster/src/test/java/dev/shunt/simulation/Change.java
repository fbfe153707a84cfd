package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Store;
import dev.shunt.planner.Plan;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;

/** One change of each class, made to the plain graph. */
enum Change {
    METADATA(Feature.DOUBLED_COUNT, "by_customer", ChangeClass.METADATA, List.of()),
    IN_PLACE(Feature.LARGEST_AMOUNT, "by_customer", ChangeClass.BACKFILL, List.of("orders")),
    ROLL_UP(Feature.COARSE_SPREAD, "spread", ChangeClass.BACKFILL, List.of("spread")),
    /** The same on shards of the usual speed, where it may be over before any checkpoint. */
    QUICK_ROLL_UP(Feature.COARSE_SPREAD, "spread", ChangeClass.BACKFILL, List.of("spread")),
    FORK(Feature.HIGHER_FLOOR, "by_customer", ChangeClass.BACKFILL, List.of("orders")),
    GREEN(Feature.OTHER_KEY, "by_customer", ChangeClass.GREEN, List.of("orders")),
    REBUILD(Feature.OTHER_KEY, "by_customer", ChangeClass.REBUILD, List.of("orders")),
    FAILING(Feature.FAILING, "shares", ChangeClass.BACKFILL, List.of("orders", "spread"));

    private final Feature feature;
    private final String view;
    private final ChangeClass changeClass;

    @SuppressWarnings("ImmutableEnumChecker") // Always made by List.of.
    private final List<String> readsFrom;

    Change(Feature feature, String view, ChangeClass changeClass, List<String> readsFrom) {
        this.feature = feature;
        this.view = view;
        this.changeClass = changeClass;
        this.readsFrom = readsFrom;
    }

    Definition target() {
        return Definition.PLAIN.toggle(feature);
    }

    Rehearsal rehearsal(long seed) {
        // A roll-up scans so few rows that only slow shards are sure to take a checkpoint in the middle of it.
        return this == ROLL_UP ? onSlowShards(seed) : rehearsal(seed, Setup.steady());
    }

    Rehearsal onSlowShards(long seed) {
        return rehearsal(seed, Setup.steady().withSlowestTask(Duration.ofMillis(120)));
    }

    Rehearsal rehearsal(long seed, Setup setup) {
        var rehearsal = new Rehearsal(seed, setup, Definition.PLAIN);
        if (this == REBUILD) {
            rehearsal.cluster.operator.allowRebuilds();
        }
        return rehearsal;
    }

    List<MigrationStep> steps() {
        return List.copyOf(
                switch (this) {
                    case METADATA ->
                        EnumSet.of(MigrationStep.BEGIN, MigrationStep.SWAP, MigrationStep.ADOPT, MigrationStep.PUBLISH);
                    case QUICK_ROLL_UP ->
                        EnumSet.of(
                                MigrationStep.BEGIN,
                                MigrationStep.RECORD_FILLED,
                                MigrationStep.SWAP,
                                MigrationStep.ADOPT,
                                MigrationStep.PUBLISH);
                    case FAILING -> EnumSet.of(MigrationStep.ROLL_BACK, MigrationStep.FREE);
                    case IN_PLACE, ROLL_UP, FORK, GREEN, REBUILD ->
                        EnumSet.range(MigrationStep.BEGIN, MigrationStep.PUBLISH);
                });
    }

    /** Fails if the planner has come to make this change another way, as its class would then go untested. */
    void checkPlan(Plan plan) {
        assertThat(plan.tables())
                .filteredOn(table -> table.name().equals(view))
                .singleElement()
                .returns(changeClass, TableChange::changeClass)
                .returns(readsFrom, TableChange::readsFrom);
        assertThat(plan.transition().stores().stream()
                        .anyMatch(store -> store instanceof Store.Derived derived
                                && derived.forkOf().isPresent()))
                .as("a store is forked")
                .isEqualTo(this == FORK);
    }
}
