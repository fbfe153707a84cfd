package dev.shunt.load;

import dev.shunt.dataflow.RowChange;
import dev.shunt.load.LoadFiles.Delivery;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.ToCoordinator.Routes;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Neighbouring changes of a load, sorted into one file for each node that leads shards. */
final class Slice {
    private record Part(List<ShardId> shards, ChangeBlock.Builder changes) {}

    private final SortedMap<NodeId, Part> byLeader = new TreeMap<>();
    private final ChangeBlock.Builder[] byShard;
    private long rows;
    private long bytes;

    Slice(Routes routes) {
        byShard = new ChangeBlock.Builder[routes.shape().shardCount()];
        for (ShardId shard : routes.shape().shards()) {
            Part part = byLeader.computeIfAbsent(
                    routes.of(shard).getFirst(), _ -> new Part(new ArrayList<>(), new ChangeBlock.Builder()));
            part.shards.add(shard);
            byShard[shard.number()] = part.changes;
        }
    }

    void add(RowChange change) {
        ChangeBlock.Builder changes = byShard[change.shard(byShard.length)];
        int before = changes.size();
        changes.add(change);
        bytes += changes.size() - before;
        rows++;
    }

    long rows() {
        return rows;
    }

    long bytes() {
        return bytes;
    }

    List<Delivery> files(long load, int firstNumber) {
        var files = new ArrayList<Delivery>();
        for (Part part : byLeader.values()) {
            if (part.changes.size() > 0) {
                ChangeBlock changes = part.changes.build();
                var name = new LoadFile.Name(load, firstNumber + files.size());
                files.add(new Delivery(LoadFile.of(name, changes, part.shards), changes));
            }
        }
        return files;
    }
}
