package dev.shunt.upgrade.released;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The groups of stores that were no longer kept fresh. They decide which steps took effect, as a new group took a number for each store that was
 * forked for its views, and a plan that was made before those were taken is void.
 */
record OldSetAsides(List<OldEpoch.Group> all) {
    /** Adds a group, in place of those that it overlaps, and says how many stores were forked for it. */
    int add(OldStep.SetAsideStores step, OldJournal journal, boolean mayFreeze, boolean freezesClock) {
        List<Integer> stores = step.stores();
        var roots = new HashSet<>(stores);
        List<OldEpoch.Group> replaced = all.stream()
                .filter(group -> !Collections.disjoint(group.stores(), stores))
                .toList();
        replaced.forEach(group -> roots.addAll(group.stores()));
        all.removeAll(replaced);
        Set<Integer> added = OldDataflow.downstreamOf(roots, journal.possibleDataflows());
        boolean freezes = mayFreeze
                && replaced.isEmpty()
                && journal.inTransition()
                        .noneMatch(running -> running.standstill().isPresent());
        int images = freezes ? imagesFor(added, journal.live(), freezesClock) : 0;
        all.add(new OldEpoch.Group(added, step.cause(), Optional.empty()));
        return images;
    }

    private int imagesFor(Set<Integer> added, OldVersion live, boolean freezesClock) {
        Set<Integer> earlier =
                all.stream().flatMap(group -> group.stores().stream()).collect(Collectors.toSet());
        var images = new HashSet<Integer>();
        for (OldVersion.View view : live.catalog().relations().values()) {
            if (view.readsAny(added) && !view.readsAny(earlier) && view.stores().noneMatch(live.dataflow()::isTable)) {
                view.stores().forEach(images::add);
                if (freezesClock) {
                    live.clockStoresOf(view)
                            .filter(store -> !earlier.contains(store))
                            .forEach(images::add);
                }
            }
        }
        images.removeAll(added);
        return images.size();
    }

    Set<String> failedViewsIn(OldVersion live) {
        var failed = new TreeSet<String>();
        all.stream()
                .filter(group -> !group.cause().equals(OldEpoch.Group.CATCHING_UP))
                .forEach(group -> live.catalog().relations().forEach((name, view) -> {
                    if (view.readsAny(group.stores())) {
                        failed.add(name);
                    }
                }));
        return failed;
    }

    /** A group ends when a migration has replaced or dropped all its stores. */
    void forgetReplaced(OldJournal journal) {
        if (!all.isEmpty()) {
            List<OldDataflow> dataflows = journal.inTransition().findAny().isEmpty()
                    ? List.of(journal.live().dataflow())
                    : journal.possibleDataflows();
            all.removeIf(group -> dataflows.stream()
                    .allMatch(dataflow -> Collections.disjoint(
                            group.stores(), dataflow.stores().keySet())));
        }
    }
}
