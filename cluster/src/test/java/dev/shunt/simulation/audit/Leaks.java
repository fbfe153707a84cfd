package dev.shunt.simulation.audit;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.segment.Segment;
import dev.shunt.engine.segment.SegmentCatalog;
import dev.shunt.ledger.ClusterState;
import dev.shunt.simulation.disk.SimulatedDisk;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** What a node that has been quiet since the last checkpoint should no longer have. */
public final class Leaks {
    /** Those for the catalog of segments, the backfills, and the directory of overflow spaces. */
    private static final int ENGINE_SPACES = 3;

    /** Its directory, blocks and filters. */
    private static final int MORE_SPACES_OF_A_TABLE = 3;

    private Leaks() {}

    public static List<String> on(NodeId node, SimulatedDisk disk, SimulatedReplicas replicas, ClusterState state) {
        var leaks = new ArrayList<String>();
        int led = Collections.frequency(state.generation().leaders(), node);
        if (replicas.openStates() != led || replicas.openSnapshots() != led) {
            leaks.add("%s leads %d shards with %d states and %d snapshots"
                    .formatted(node, led, replicas.openStates(), replicas.openSnapshots()));
        }
        disk.loadFiles().keySet().forEach(file -> leaks.add(node + " still has " + file));
        disk.copies().forEach((shard, copy) -> {
            if (!state.placement().of(shard).contains(node)) {
                leaks.add(node + " has a surplus copy of " + shard);
            } else if (!copy.installed().id().equals(state.checkpoint().id())) {
                leaks.add(node + " has not installed the checkpoint of " + shard);
            } else if (!isExactly(copy.installed().contents(), state.journal().dataflow())) {
                leaks.add(node + " has a migration's leavings in " + shard);
            }
        });
        return leaks;
    }

    private static boolean isExactly(MemoryState contents, Dataflow dataflow) {
        long overflows = dataflow.stores().stream()
                .flatMap(
                        store -> store instanceof Store.Groups groups ? groups.accumulators().stream() : Stream.empty())
                .filter(each -> each.kind() == Accumulator.Kind.MINIMUM || each.kind() == Accumulator.Kind.MAXIMUM)
                .count();
        long tables =
                dataflow.stores().stream().filter(Store.Table.class::isInstance).count();
        long segments = dataflow.stores().stream()
                .flatMap(store -> SegmentCatalog.read(contents, store.id()).stream()
                        .filter(segment -> !(store instanceof Store.Groups groups)
                                || groups.accumulators().stream()
                                        .map(Accumulator::id)
                                        .anyMatch(segment.accumulators()::contains)))
                .map(Segment::space)
                .distinct()
                .count();
        return dataflow.storesById().keySet().containsAll(SegmentCatalog.stores(contents))
                && contents.spaces().size()
                        == dataflow.stores().size()
                                + segments
                                + MORE_SPACES_OF_A_TABLE * tables
                                + overflows
                                + ENGINE_SPACES
                && !ScanAudit.hasBackfills(contents);
    }
}
