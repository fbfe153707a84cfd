package dev.shunt.sources.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/**
 * Follows Kafka's own transactions through the log, to tell the records of those that had not ended at some moment.
 *
 * <p>The moment is given by where the partitions ended then: a transaction had ended if any of its markers lies before that.
 * All its records were written before its first marker, so they lie before the ends of any later moment, up to which the
 * log is then followed. The hard part is that its markers are written one by one, and do not name it.
 */
final class ProducerTransactions {
    private record Place(long producer, TopicPartition partition) {}

    /** What one transaction has written to one partition. */
    private static final class Share {
        private final Place place;
        private final short epoch;
        /** As in {@link OffsetSet}. */
        private final List<Long> edges = new ArrayList<>();

        private Optional<Long> marker = Optional.empty();
        private short markerEpoch;
        private boolean ended;

        Share(Place place, short epoch) {
            this.place = place;
            this.epoch = epoch;
        }
    }

    private final Map<Place, Share> open = new HashMap<>();
    /** Those whose markers lie after the moment. */
    private final List<Share> closing = new ArrayList<>();
    /** By producer, its last in each partition whose marker lies before the moment, since the last answer. */
    private final Map<Long, Map<TopicPartition, Share>> closed = new HashMap<>();

    /** For the producers that are in a transaction, or were since the last answer. */
    private final Map<Long, TopicPartition> lastWritten = new HashMap<>();
    /** Leads from each partition to the one that stands for its group. */
    private final Map<TopicPartition, TopicPartition> parents = new HashMap<>();

    private Map<TopicPartition, Long> moment = Map.of();
    private Set<Long> doubtful = Set.of();

    void moveTo(Map<TopicPartition, Long> ends) {
        moment = ends;
        List<Share> earlier = List.copyOf(closing);
        closing.clear();
        earlier.forEach(this::file);
    }

    void addRecords(TopicPartition partition, long producer, short epoch, long from, long to) {
        TopicPartition before = lastWritten.put(producer, partition);
        if (before != null && !groupOf(before).equals(groupOf(partition))) {
            parents.put(groupOf(partition), groupOf(before));
        }
        List<Long> edges = open.computeIfAbsent(new Place(producer, partition), place -> new Share(place, epoch)).edges;
        if (!edges.isEmpty() && edges.getLast() == from) {
            edges.set(edges.size() - 1, to);
        } else {
            edges.addAll(List.of(from, to));
        }
    }

    void addMarker(TopicPartition partition, long producer, short epoch, long offset) {
        Share share = open.remove(new Place(producer, partition));
        if (share != null) {
            share.marker = Optional.of(offset);
            share.markerEpoch = epoch;
            file(share);
        }
    }

    /** The same for two partitions that one transaction may have written to, or that others link in that way. */
    TopicPartition groupOf(TopicPartition partition) {
        TopicPartition group = partition;
        while (parents.containsKey(group)) {
            group = parents.get(group);
        }
        return group;
    }

    /** For the partitions that have one, the first offset of a transaction whose marker has not been read. */
    Map<TopicPartition, Long> firstOpen() {
        return open.values().stream()
                .collect(Collectors.toMap(share -> share.place.partition, share -> share.edges.getFirst(), Math::min));
    }

    /** The records of the transactions whose markers have not been read. */
    OffsetSet openIn(TopicPartition partition) {
        return open.values().stream()
                .filter(share -> share.place.partition.equals(partition))
                .map(share -> new OffsetSet(share.edges))
                .reduce(OffsetSet.EMPTY, OffsetSet::plus);
    }

    /** The producers for which the last call of {@link #unfinished} had no answer. */
    Set<Long> doubtful() {
        return doubtful;
    }

    /**
     * The offsets of the transactions that had not ended. Empty if that cannot be told of one.
     *
     * @param notEnding producers that had no markers on their way at some time after the moment, and before the later one
     */
    Optional<Map<TopicPartition, OffsetSet>> unfinished(Set<Long> notEnding) {
        var offsets = new HashMap<TopicPartition, OffsetSet>();
        var unknown = new HashSet<Long>();
        var shares = new ArrayList<>(closing);
        shares.addAll(open.values());
        for (Share share : shares) {
            long producer = share.place.producer;
            List<Share> others =
                    List.copyOf(closed.getOrDefault(producer, Map.of()).values());
            // Since Kafka 4 each transaction has its own epoch, and its markers have the next.
            share.ended |= others.stream().anyMatch(other -> other.markerEpoch > share.epoch);
            if (!share.ended) {
                boolean mayBeOfTheSame = others.stream()
                        .anyMatch(other -> other.epoch == share.epoch && !other.place.equals(share.place));
                if (mayBeOfTheSame && (share.marker.isPresent() || !notEnding.contains(producer))) {
                    unknown.add(producer);
                }
                offsets.merge(share.place.partition, new OffsetSet(List.copyOf(share.edges)), OffsetSet::plus);
            }
        }
        doubtful = unknown;
        if (!unknown.isEmpty()) {
            return Optional.empty();
        }
        closed.clear();
        lastWritten
                .keySet()
                .retainAll(shares.stream().map(share -> share.place.producer).collect(Collectors.toSet()));
        return Optional.of(offsets);
    }

    private void file(Share share) {
        if (share.marker.orElseThrow() < moment.getOrDefault(share.place.partition, 0L)) {
            share.edges.clear();
            closed.computeIfAbsent(share.place.producer, _ -> new HashMap<>()).put(share.place.partition, share);
        } else {
            closing.add(share);
        }
    }
}
