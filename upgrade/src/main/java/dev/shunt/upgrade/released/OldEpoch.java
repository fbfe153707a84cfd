package dev.shunt.upgrade.released;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * An epoch that was published.
 *
 * @param held the migrations whose new versions could be read in it too
 * @param filled those whose backfills had finished by then
 */
record OldEpoch(
        Id epoch,
        long point,
        long version,
        Optional<Stopped> freeze,
        List<Long> held,
        List<Long> filled,
        List<Group> setAside) {
    static final OldEpoch NONE = new OldEpoch(new Id(0, 0), 0, 0, Optional.empty(), List.of(), List.of(), List.of());

    record Id(long generation, long number) {}

    record Stopped(Set<String> views) {}

    /** Stores that are no longer kept fresh. Under any other cause than {@link #CATCHING_UP}, their views have failed. */
    record Group(Set<Integer> stores, String cause, Optional<Stopped> freeze) {
        static final String CATCHING_UP = "HEAVY_WRITE";
    }

    /** One that ended in the middle of a large load. The {@code unfinished} stores are read from their twins, if they have any. */
    record WithinLoad(OldEpoch publication, List<Integer> unfinished, Optional<Map<Integer, Integer>> twins) {
        boolean canRead(String name, OldVersion.View view) {
            return view.stores()
                            .noneMatch(store -> unfinished.contains(store)
                                    && !twins.orElseThrow().containsKey(store))
                    || publication
                            .freeze
                            .filter(stopped -> stopped.views.contains(name))
                            .isPresent()
                    || publication.setAside.stream().anyMatch(group -> view.readsAny(group.stores));
        }
    }

    boolean follows(OldEpoch earlier) {
        return point >= earlier.point
                && (epoch.generation == earlier.epoch.generation
                        ? epoch.number > earlier.epoch.number
                        : epoch.generation > earlier.epoch.generation);
    }

    /** The same state, read as a later version. It says nothing more of migrations that have ended. */
    OldEpoch readAs(long laterVersion, Predicate<Long> isRunning) {
        return new OldEpoch(
                epoch,
                point,
                laterVersion,
                freeze,
                held.stream().filter(isRunning).toList(),
                filled.stream().filter(isRunning).toList(),
                setAside);
    }
}
