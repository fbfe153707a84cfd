package dev.shunt.worker;

import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.Retention;
import dev.shunt.topology.ShardId;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;

/** The epochs that this node can still be asked to read. Scans use it from any thread. */
final class EpochStates {
    private final NavigableMap<EpochId, EpochState> states = new ConcurrentSkipListMap<>();

    /** The newest epoch, if it ended within a transaction. No read will name it, and a load has many such. */
    private Optional<EpochId> passing = Optional.empty();

    void add(EpochId epoch, EpochState state, boolean endsTransaction) {
        states.put(epoch, state);
        passing.filter(states::containsKey).ifPresent(this::release);
        passing = endsTransaction ? Optional.empty() : Optional.of(epoch);
    }

    EpochState get(EpochId epoch) {
        EpochState state = states.get(epoch);
        if (state == null) {
            throw EpochState.lost();
        }
        return state;
    }

    boolean has(EpochId epoch) {
        return states.containsKey(epoch);
    }

    /** None if this node does not have the epoch. */
    SortedSet<ShardId> shardsOf(EpochId epoch) {
        return new TreeSet<>(
                Optional.ofNullable(states.get(epoch)).map(EpochState::shards).orElse(Set.of()));
    }

    boolean hasAnyBefore(EpochId epoch) {
        return states.lowerKey(epoch) != null;
    }

    EpochState newest() {
        return states.reversed().entrySet().stream()
                .filter(state -> !state.getKey().isOpening())
                .findFirst()
                .orElseThrow(EpochState::lost)
                .getValue();
    }

    void retain(Retention retention) {
        states.keySet().stream()
                .filter(epoch -> !retention.keeps(epoch))
                .toList()
                .forEach(this::release);
    }

    /**
     * Lets go of the epochs that ended generations computed beyond the last that was published. The newest of those generations
     * is spared, as {@code latest} may have been read before it ended.
     */
    void releaseUnpublished(EpochId latest, long generation) {
        states.tailMap(latest, false).keySet().stream()
                .filter(epoch -> epoch.generation() < generation - 1)
                .toList()
                .forEach(this::release);
    }

    /** A long read is the one to fail when memory runs short. */
    void releaseOldestBefore(EpochId limit, EpochId published) {
        states.headMap(limit, false).keySet().stream()
                .filter(epoch -> !epoch.equals(published))
                .findFirst()
                .ifPresent(this::release);
    }

    private void release(EpochId epoch) {
        states.remove(epoch).close();
    }
}
