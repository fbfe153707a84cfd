package dev.shunt.engine.build;

import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.BackfillId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Numbers the rounds in which backfills would run if each took one, and puts akin ones into the same round where that adds none. So a
 * backfill is put off for an akin one that at least as long a chain of others follows.
 *
 * @param <K> equal for those that can share a scan
 */
final class BackfillStages<K> {
    private final Map<BackfillId, K> kins;
    private final Map<BackfillId, Integer> stages = new HashMap<>();

    /** @param kins lacks those that share with none */
    BackfillStages(List<Backfill> all, Map<BackfillId, K> kins) {
        this.kins = kins;
        Map<BackfillId, Integer> chains = Backfill.longestChains(all);
        List<Backfill> left = kins.isEmpty() ? List.of() : all;
        for (int stage = 0; !left.isEmpty(); stage++) {
            Map<Boolean, List<Backfill>> isReady = left.stream()
                    .collect(Collectors.partitioningBy(each -> stages.keySet().containsAll(each.awaited())));
            Set<BackfillId> putOff = outranked(isReady.get(true), isReady.get(false), chains::get);
            for (Backfill backfill : isReady.get(true)) {
                if (!putOff.contains(backfill.id())) {
                    stages.put(backfill.id(), stage);
                }
            }
            left = left.stream().filter(each -> !stages.containsKey(each.id())).toList();
        }
    }

    /** Those of the ready ones that an akin one of the same stage, or of an earlier one, has yet to join. */
    Set<BackfillId> deferred(List<Backfill> ready, List<Backfill> waiting) {
        return outranked(ready, waiting, id -> -stages.get(id));
    }

    /** The ready ones of each kin, unless one of them is more urgent than all of that kin that wait. */
    private Set<BackfillId> outranked(List<Backfill> ready, List<Backfill> waiting, ToIntFunction<BackfillId> urgency) {
        Map<K, Integer> ofReady = highest(ready, urgency);
        Map<K, Integer> ofWaiting = highest(waiting, urgency);
        return ready.stream()
                .map(Backfill::id)
                .filter(id ->
                        ofWaiting.containsKey(kins.get(id)) && ofWaiting.get(kins.get(id)) >= ofReady.get(kins.get(id)))
                .collect(Collectors.toSet());
    }

    private Map<K, Integer> highest(List<Backfill> some, ToIntFunction<BackfillId> urgency) {
        var highest = new HashMap<K, Integer>();
        some.stream()
                .map(Backfill::id)
                .filter(kins::containsKey)
                .forEach(id -> highest.merge(kins.get(id), urgency.applyAsInt(id), Math::max));
        return highest;
    }
}
