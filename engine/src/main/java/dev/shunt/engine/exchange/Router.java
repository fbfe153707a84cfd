package dev.shunt.engine.exchange;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.engine.program.Inlet;
import dev.shunt.topology.NodeId;
import dev.shunt.value.vector.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Sorts rows into parcels for the shards that hold their keys. Safe from any thread. */
public final class Router {
    private final NodeId self;
    private final List<NodeId> leaders;

    /** The shards, with those of each node together. */
    private final int[] shardAt;

    private final int[] placeOf;

    public Router(NodeId self, List<NodeId> leaders) {
        this.self = self;
        this.leaders = List.copyOf(leaders);
        shardAt = IntStream.range(0, leaders.size())
                .boxed()
                .sorted(Comparator.comparing(leaders::get))
                .mapToInt(shard -> shard)
                .toArray();
        placeOf = new int[shardAt.length];
        for (int place = 0; place < shardAt.length; place++) {
            placeOf[shardAt[place]] = place;
        }
    }

    /** Whether one shard gets them all. Most stores are spread as their sources are. */
    public boolean areAllFor(int shard, Inlet inlet, WeightedBatch rows) {
        int[] shards = shardsOf(inlet.shape(), rows);
        int others = 0;
        for (int row = 0; row < rows.size(); row++) {
            others |= shards[row] ^ shard;
        }
        return others == 0;
    }

    /** @param packsOwn whether this node's rows are packed too, so that they take less room while they wait */
    public void route(Inlet inlet, WeightedBatch rows, boolean packsOwn, List<Parcel> parcels) {
        int[] shards = shardsOf(inlet.shape(), rows);
        var starts = new int[shardAt.length + 1];
        for (int row = 0; row < rows.size(); row++) {
            starts[placeOf[shards[row]]]++;
        }
        for (int place = 1; place < starts.length; place++) {
            starts[place] += starts[place - 1];
        }
        var order = new int[rows.size()];
        for (int row = rows.size() - 1; row >= 0; row--) {
            order[--starts[placeOf[shards[row]]]] = row;
        }
        for (int place = 0, next; place < shardAt.length; place = next) {
            NodeId node = leaders.get(shardAt[place]);
            boolean packs = packsOwn || !node.equals(self);
            next = place + 1;
            while (packs && next < shardAt.length && leaders.get(shardAt[next]).equals(node)) {
                next++;
            }
            int most = packs ? Vector.USUAL_ROWS : rows.size();
            for (int from = starts[place]; from < starts[next]; from += most) {
                int[] chosen = Arrays.copyOfRange(order, from, Math.min(starts[next], from + most));
                WeightedBatch its = rows.select(chosen, chosen.length);
                parcels.add(
                        packs
                                ? pack(inlet, its, chosen, shards)
                                : new Parcel.Plain(inlet.number(), shardAt[place], its));
            }
        }
    }

    private int[] shardsOf(BatchShape shape, WeightedBatch rows) {
        return shape.shardsOf(rows, shardAt.length);
    }

    private static Parcel pack(Inlet inlet, WeightedBatch rows, int[] chosen, int[] shards) {
        var its = new IntArrayList();
        var ends = new IntArrayList();
        for (int end = 1; end <= chosen.length; end++) {
            if (end == chosen.length || shards[chosen[end]] != shards[chosen[end - 1]]) {
                its.add(shards[chosen[end - 1]]);
                ends.add(end);
            }
        }
        return new Parcel.Packed(inlet.number(), its.toIntArray(), ends.toIntArray(), rows.pack());
    }
}
