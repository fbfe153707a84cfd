package dev.shunt.engine.build;

import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.BackfillId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Numbers the rounds in which backfills would run if each took one, and puts akin ones into the same round where that adds none. So a
 * backfill is put off for an akin one that at least as long a chain of others follows.
 *
 * @param <K> equal for those that can share a scan
 */
final class BackfillStages<K> {
    /** Numbered, as a kin is dear to compare. */
    private final Map<BackfillId, Integer> kins = new HashMap<>();

    private final Map<BackfillId, Integer> stages = new HashMap<>();

    /** @param kinsAsGiven lacks those that share with none */
    BackfillStages(List<Backfill> all, Map<BackfillId, K> kinsAsGiven) {
        var numbers = new HashMap<K, Integer>();
        kinsAsGiven.forEach((id, kin) -> kins.put(id, numbers.computeIfAbsent(kin, _ -> numbers.size())));
        Map<BackfillId, Integer> chains = Backfill.longestChains(all);
        var followers = new HashMap<BackfillId, List<BackfillId>>();
        var stillAwaited = new HashMap<BackfillId, Integer>();
        var waitingByKin = new HashMap<Integer, List<BackfillId>>();
        var ready = new ArrayList<BackfillId>();
        for (Backfill backfill : all) {
            BackfillId id = backfill.id();
            backfill.awaited()
                    .forEach(earlier -> followers
                            .computeIfAbsent(earlier, _ -> new ArrayList<>())
                            .add(id));
            stillAwaited.put(id, backfill.awaited().size());
            if (backfill.awaited().isEmpty()) {
                ready.add(id);
            } else if (kins.containsKey(id)) {
                waitingByKin
                        .computeIfAbsent(kins.get(id), _ -> new ArrayList<>())
                        .add(id);
            }
        }
        for (int stage = 0; !ready.isEmpty(); stage++) {
            Set<BackfillId> putOff = outranked(ready, kin -> waitingByKin.getOrDefault(kin, List.of()), chains::get);
            var next = new ArrayList<>(putOff);
            for (BackfillId id : ready) {
                if (!putOff.contains(id)) {
                    stages.put(id, stage);
                    for (BackfillId follower : followers.getOrDefault(id, List.of())) {
                        if (stillAwaited.merge(follower, -1, Integer::sum) == 0) {
                            next.add(follower);
                            Optional.ofNullable(waitingByKin.get(kins.get(follower)))
                                    .ifPresent(waiting -> waiting.remove(follower));
                        }
                    }
                }
            }
            ready = next;
        }
    }

    /** Those of the ready ones that an akin one of the same stage, or of an earlier one, has yet to join. */
    Set<BackfillId> deferred(List<Backfill> ready, List<Backfill> waiting) {
        Map<Integer, List<BackfillId>> waitingByKin = byKin(idsOf(waiting));
        return outranked(idsOf(ready), kin -> waitingByKin.getOrDefault(kin, List.of()), id -> -stages.get(id));
    }

    /** The ready ones of each kin, unless one of them is more urgent than all of that kin that wait. */
    private Set<BackfillId> outranked(
            List<BackfillId> ready, IntFunction<List<BackfillId>> waiting, ToIntFunction<BackfillId> urgency) {
        var outranked = new HashSet<BackfillId>();
        byKin(ready).forEach((kin, own) -> {
            int highest = own.stream().mapToInt(urgency).max().orElseThrow();
            if (waiting.apply(kin).stream().anyMatch(other -> urgency.applyAsInt(other) >= highest)) {
                outranked.addAll(own);
            }
        });
        return outranked;
    }

    private Map<Integer, List<BackfillId>> byKin(List<BackfillId> some) {
        return some.stream().filter(kins::containsKey).collect(Collectors.groupingBy(kins::get));
    }

    private static List<BackfillId> idsOf(List<Backfill> some) {
        return some.stream().map(Backfill::id).toList();
    }
}
