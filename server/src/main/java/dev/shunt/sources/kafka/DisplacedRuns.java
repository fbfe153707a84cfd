package dev.shunt.sources.kafka;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * What is known of the changes that have been pushed out of memory since the last cut. They land with any cut, so none may be made
 * that leaves out the rest of their transactions.
 */
final class DisplacedRuns {
    private final int mostNames;
    /** The latest only. The rest of an earlier one can be recent only after a {@link Stall}. */
    private final SequencedSet<String> transactions = new LinkedHashSet<>();

    private final Map<TopicPartition, Long> landsUpTo = new HashMap<>();
    private final Map<TopicPartition, Long> mustSettleUpTo = new HashMap<>();

    DisplacedRuns(int mostNames) {
        this.mostNames = mostNames;
    }

    void add(TopicPartition partition, String transaction, long to) {
        landsUpTo.put(partition, to);
        awaitSettling(partition, to);
        transactions.addLast(transaction);
        if (transactions.size() > mostNames) {
            transactions.removeFirst();
        }
    }

    /** Says that any record before this offset may be of a transaction that has been forgotten. */
    void awaitSettling(TopicPartition partition, long to) {
        mustSettleUpTo.merge(partition, to, Math::max);
    }

    /** The maps are as for {@link DatabaseTransactions#firstUnfinished}. */
    boolean canLandWithout(
            Set<String> waiting, Map<TopicPartition, Long> settled, Map<TopicPartition, OffsetSet> unfinished) {
        return Collections.disjoint(transactions, waiting)
                && mustSettleUpTo.entrySet().stream()
                        .allMatch(own -> own.getValue() <= settled.getOrDefault(own.getKey(), 0L))
                && landsUpTo.entrySet().stream()
                        .noneMatch(own -> unfinished
                                .getOrDefault(own.getKey(), OffsetSet.EMPTY)
                                .meets(0, own.getValue()));
    }

    /** Says that a cut has been made. */
    void drain() {
        transactions.clear();
        landsUpTo.clear();
        mustSettleUpTo.clear();
    }
}
