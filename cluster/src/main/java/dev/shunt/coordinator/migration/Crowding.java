package dev.shunt.coordinator.migration;

import dev.shunt.change.Budget;
import dev.shunt.change.Estimate;
import dev.shunt.estimate.Forecast;
import dev.shunt.estimate.Judge;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.RunningMigration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Counts a migration that would be admitted alone together with those that are being built. If they do not fit together,
 * it waits for them, and is judged again afterwards.
 *
 * <p>Builds take turns on the processors, so each delays another by no more than the lesser of their two remaining works.
 * A short one therefore fits beside a long one that has a little room in its window.
 */
record Crowding(List<RunningMigration> building, Forecast forecast, Budget budget, long freeDiskBytes, long nowMillis) {
    /** For each migration that it must wait for, the reason, in words that complete "as ...". */
    Map<Long, String> migrationsInTheWay() {
        return migrationsInTheWay(ownWindow().or(this::disk).or(this::upkeep));
    }

    /** For one that must not wait on a guess of its upkeep. */
    Map<Long, String> migrationsInTheWayWhateverTheTraffic() {
        return migrationsInTheWay(ownWindow().or(this::disk));
    }

    private Map<Long, String> migrationsInTheWay(Optional<String> forAll) {
        var reasons = new TreeMap<Long, String>();
        for (RunningMigration other : building) {
            forAll.or(() -> windowOf(other.migration()))
                    .ifPresent(reason -> reasons.put(other.migration().id(), reason));
        }
        return reasons;
    }

    private Optional<String> ownWindow() {
        double bound = forecast.windowSeconds()
                + delayOf(
                        ownWork(),
                        building.stream().map(RunningMigration::migration).toList());
        return budget.windowMillis()
                .filter(window -> window < 1000 * bound)
                .map(_ -> "beside it this one could pass its window");
    }

    private Optional<String> windowOf(Migration other) {
        List<Migration> third = building.stream()
                .map(RunningMigration::migration)
                .filter(each -> each.id() != other.id())
                .toList();
        double work = workLeft(other);
        double bound = Math.max(other.estimate().upperSeconds(), elapsedSeconds(other))
                + delayOf(work, third)
                + Math.min(work, ownWork());
        return other.windowMillis()
                .filter(window -> window < 1000 * bound)
                .map(_ -> "beside this one it could pass its window");
    }

    private Optional<String> disk() {
        long reserved = building.stream()
                .filter(other -> !other.progress().finished())
                .mapToLong(other -> Math.max(
                        0,
                        other.migration().reservedDiskBytes() - other.progress().diskBytes()))
                .sum();
        return Judge.objections(forecast, budget, freeDiskBytes - reserved).isEmpty()
                ? Optional.empty()
                : Optional.of("the disks may not have room for both");
    }

    private Optional<String> upkeep() {
        double alone = forecast.estimate().upkeep().loadAfter();
        double added = building.stream()
                .map(other -> other.migration().estimate().upkeep())
                .mapToDouble(other -> Math.max(0, other.loadAfter() - other.loadBefore()))
                .sum();
        return alone <= 1 && alone + added > 1
                ? Optional.of("the cluster may not be able to keep both fresh")
                : Optional.empty();
    }

    private double delayOf(double work, List<Migration> others) {
        return others.stream()
                .mapToDouble(other -> Math.min(work, workLeft(other)))
                .sum();
    }

    /** In seconds of the whole cluster. */
    private double ownWork() {
        return forecast.estimate().seconds() * forecast.estimate().basis().share();
    }

    private double workLeft(Migration migration) {
        Estimate estimate = migration.estimate();
        double left = Math.min(estimate.seconds(), estimate.upperSeconds() - elapsedSeconds(migration));
        // Nothing is known of one that is late, so it counts as having only begun.
        return (left > 0 ? left : estimate.seconds()) * estimate.basis().share();
    }

    private double elapsedSeconds(Migration migration) {
        return (nowMillis - migration.startedAtMillis()) / 1000.0;
    }
}
