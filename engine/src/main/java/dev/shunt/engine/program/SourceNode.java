package dev.shunt.engine.program;

import dev.shunt.dataflow.StoreId;
import dev.shunt.operator.SourceOperator;
import dev.shunt.operator.group.FedValues;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One source and all the inputs that read it, so that its changes are found once. */
public record SourceNode(Origin origin, List<InputNode> inputs) {
    /** Where the changes come from. */
    public sealed interface Origin {
        record Stored(StoreNode store) implements Origin {}

        record Values(StoreNode store, FedValues values) implements Origin {}

        /** @param columns those that it reads of each of its stores */
        record Joined(Map<StoreId, BitSet> columns, SourceOperator operator) implements Origin {}
    }

    /** @param inlets one for each of the batches that the compiled input makes */
    public record InputNode(
            StoreNode.Derived target, Optional<BackfillId> owedBy, CompiledFlow flow, List<Inlet> inlets) {}
}
