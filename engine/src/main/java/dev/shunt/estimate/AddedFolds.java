package dev.shunt.estimate;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.reuse.Label;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The stacks to which a plan adds a call with an unbounded frame, and which keep their rows. The next write to each large partition then reads
 * all of it, to sum up its pages for that call. Where that is more than any first write reads, the rows are better stored anew, as a backfill
 * makes the pages in the background.
 *
 * @param stacks by the live store that has their rows, what they are to hold
 */
public record AddedFolds(Map<StoreId, Set<Identity>> stacks) {
    /** A backfill leaves pages of 1,024 rows, and the first write to one reads it and its neighbours. */
    private static final long MOST_ROWS_ON_AVERAGE = 3_000;

    /** About 20 ms. */
    private static final long MOST_ROWS = 1 << 16;

    private static final int ROWS_SAMPLED_OF_A_SHARD = 64;

    public static AddedFolds of(GraphVersion live, Plan plan) {
        Map<StoreId, Store> before = live.dataflow().storesById();
        Map<StoreId, Store> during = plan.transition().storesById();
        var stacks = new LinkedHashMap<StoreId, Set<Identity>>();
        for (Label label : plan.next().labels()) {
            if (during.get(label.store()) instanceof Store.Ranking next
                    && next.stack().isPresent()
                    && before.get(next.forkOf().orElse(next.id())) instanceof Store.Ranking old
                    && next.stack().get().calls().stream()
                            .anyMatch(call -> call.isFolded()
                                    && !old.stack().orElseThrow().calls().contains(call))) {
                stacks.computeIfAbsent(old.id(), _ -> new HashSet<>()).add(label.id());
            }
        }
        return new AddedFolds(stacks);
    }

    public List<StoreId> sampled() {
        return List.copyOf(stacks.keySet());
    }

    /** One shard may have the only large partition. */
    public static Depth depth(int shards) {
        return Depth.onAllShards(ROWS_SAMPLED_OF_A_SHARD * shards, shards);
    }

    /** Those whose partitions are too large. If some shards gave no samples, any may be. */
    public Set<Identity> toStoreAnew(Map<StoreId, List<SampledRows>> samples, boolean isOfAllShards) {
        return stacks.entrySet().stream()
                .filter(stack -> !isOfAllShards || hasLargePartitions(samples.getOrDefault(stack.getKey(), List.of())))
                .flatMap(stack -> stack.getValue().stream())
                .collect(Collectors.toSet());
    }

    private static boolean hasLargePartitions(List<SampledRows> samples) {
        double excess = 0;
        for (SampledRows sample : samples) {
            long rows = sample.partitionRows().orElse(0L);
            if (rows > MOST_ROWS) {
                return true;
            }
            excess += sample.storedRows() * (rows - MOST_ROWS_ON_AVERAGE);
        }
        return excess > 0;
    }
}
