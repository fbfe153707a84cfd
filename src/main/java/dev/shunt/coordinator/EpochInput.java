package dev.shunt.coordinator;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.ledger.Stretch;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Codec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** What an epoch's orders carry: a new dataflow, encoded once, and each node's part of the writes. */
record EpochInput(Optional<byte[]> dataflow, Map<NodeId, ChangeBlock> changes) {
    static EpochInput of(Optional<Dataflow> dataflow, Stretch writes, List<NodeId> leaders) {
        var builders = new HashMap<NodeId, ChangeBlock.Builder>();
        List<ChangeBlock.Builder> byShard = leaders.stream()
                .map(node -> builders.computeIfAbsent(node, _ -> new ChangeBlock.Builder()))
                .toList();
        for (ChangeBlock block : writes.blocks()) {
            block.forEach(change -> byShard.get(change.shard(leaders.size())).add(change));
        }
        return new EpochInput(
                dataflow.map(Codec::encodeCompressed),
                builders.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, entry -> entry.getValue().build())));
    }
}
