package dev.shunt.engine.program;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * All that one store is still owed: the rows that the sources of some of its inputs already have. It is one stage of a
 * migration, and its store gets it as a whole or not at all.
 *
 * @param inputs one for each input and each segment that the input adds to
 * @param shapes the segments that it builds
 * @param asChanges whether the store must take the result as changes. Otherwise the segments are simply put under it
 * @param awaited the backfills that must be done before its sources are whole
 * @param reaches the other stores that its result reaches as changes
 */
public record Backfill(
        BackfillId id,
        StoreNode.Derived target,

        List<BatchInput> inputs,
        List<PartShape> shapes,
        boolean asChanges,
        Set<BackfillId> awaited,
        Set<StoreId> reaches) {
    static List<Backfill> allOf(List<StoreNode> nodes) {
        var order = new BackfillOrder(
                new Dataflow(nodes.stream().map(StoreNode::store).toList()));
        var backfills = new ArrayList<Backfill>();
        for (StoreNode node : nodes) {
            order.idOf(node.store().id()).ifPresent(id -> {
                var target = (StoreNode.Derived) node;
                List<BatchInput> inputs = BackfillOrder.owed(target.store()).stream()
                        .flatMap(input -> target.operator().inputs(input).stream())
                        .toList();
                List<PartShape> shapes =
                        inputs.stream().map(BatchInput::shape).distinct().toList();
                backfills.add(new Backfill(
                        id,
                        target,
                        inputs,
                        shapes,
                        order.isTakenAsChanges(id),
                        order.awaitedBy(id),
                        order.reachedBy(id)));
            });
        }
        return backfills;
    }

    public boolean owes(StoreInput input) {
        return input.fill().isPresent();
    }

    /** Each is scanned once on each shard. */
    public List<Source> sources() {
        return inputs.stream()
                .map(input -> input.input().flow().source())
                .distinct()
                .toList();
    }

    public IntStream fills() {
        return inputs.stream()
                .mapToInt(input -> input.input().fill().getAsInt())
                .distinct();
    }
}
