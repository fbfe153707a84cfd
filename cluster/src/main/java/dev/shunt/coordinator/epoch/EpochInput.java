package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.FileCopies;
import dev.shunt.ledger.Stretch;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.Portion;
import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** What an epoch's orders carry: a new dataflow, encoded once, and each node's part of the writes. */
record EpochInput(Optional<byte[]> dataflow, Map<NodeId, List<Portion>> writes) {
    static EpochInput of(Optional<Supplier<byte[]>> dataflow, Stretch writes, List<NodeId> leaders, FileCopies copies) {
        var shares = new HashMap<NodeId, Share>();
        List<Share> byShard = leaders.stream()
                .map(node -> shares.computeIfAbsent(node, _ -> new Share()))
                .toList();
        for (Portion portion : writes.portions()) {
            for (ChangeBlock.Cursor change = portion.changes().cursor(); change.next(); ) {
                byShard.get(change.shard(leaders.size())).changes.add(change);
            }

            for (LoadFile file : portion.files()) {
                file.shards().stream()
                        .map(shard -> byShard.get(shard.number()))
                        .distinct()
                        .forEach(share -> share.endPortion(List.of(copies.locate(file)), portion.range()));
            }
        }
        shares.values().forEach(share -> share.endPortion(List.of(), Optional.empty()));
        return new EpochInput(
                dataflow.map(Supplier::get),
                shares.entrySet().stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().portions)));
    }

    private static final class Share {
        private final List<Portion> portions = new ArrayList<>();
        private ChangeBlock.Builder changes = new ChangeBlock.Builder();

        void endPortion(List<LoadFile> files, Optional<Portion.Range> range) {
            portions.add(new Portion(changes.build(), files, range));
            changes = new ChangeBlock.Builder();
        }
    }
}
