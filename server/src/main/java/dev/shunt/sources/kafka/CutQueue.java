package dev.shunt.sources.kafka;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/**
 * Keeps cuts until the consumer can read them. It gets nothing behind the first record of an open transaction, and meanwhile
 * could commit nothing else. So a cut is split among the groups of partitions that share no transaction, and each part waits alone.
 */
final class CutQueue {
    private final List<Map<TopicPartition, OffsetSet>> waiting = new ArrayList<>();

    /** Each cut holds all earlier ones. A group that waits keeps its older part, as newer ones may always reach too far. */
    void add(Map<TopicPartition, OffsetSet> cut, Function<TopicPartition, Object> groupOf) {
        cut.keySet().stream()
                .collect(Collectors.groupingBy(groupOf, Collectors.toMap(partition -> partition, cut::get)))
                .values()
                .stream()
                .filter(part -> waiting.stream().allMatch(older -> Collections.disjoint(older.keySet(), part.keySet())))
                .toList()
                .forEach(waiting::add);
    }

    /** @param firstOpen for the partitions that have one, the first offset of a transaction without a marker */
    Map<TopicPartition, OffsetSet> takeReadable(Map<TopicPartition, Long> firstOpen) {
        List<Map<TopicPartition, OffsetSet>> readable = waiting.stream()
                .filter(part -> part.entrySet().stream()
                        .allMatch(own -> own.getValue().end() <= firstOpen.getOrDefault(own.getKey(), Long.MAX_VALUE)))
                .toList();
        waiting.removeAll(new HashSet<>(readable));
        var cut = new HashMap<TopicPartition, OffsetSet>();
        readable.forEach(cut::putAll);
        return cut;
    }
}
