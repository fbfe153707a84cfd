package dev.shunt.engine.program;

import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.join.Join;
import dev.shunt.engine.row.BatchProjection;
import dev.shunt.engine.store.CompiledInput;
import dev.shunt.engine.store.FedValues;
import dev.shunt.engine.store.StoreReader;
import dev.shunt.expression.SharedCalls;
import dev.shunt.value.Lists;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One source and all the inputs that read it, so that its changes are found once.
 *
 * @param inputs those without a fill
 * @param awaitsMatches whether it gives rows for want of a match in a store that is being filled. A scan that did not
 *     wait for that would give rows only to retract them
 */
public record SourceNode(Input input, List<InputNode> inputs, List<FillNode> fills, boolean awaitsMatches) {
    /** The stores that it feeds. */
    public List<StoreId> targets() {
        return Lists.concatenate(idsOf(inputs.stream()), filledTargets());
    }

    public List<StoreId> filledTargets() {
        return idsOf(fills.stream().flatMap(fill -> fill.inputs().stream()));
    }

    private static List<StoreId> idsOf(Stream<InputNode> inputs) {
        return inputs.map(input -> input.target().store().id()).toList();
    }

    /** Where the changes come from; the numbers are {@link StoreNode#index indexes}. */
    public sealed interface Input {
        record Unit() implements Input {}

        /** {@code layout} decodes the columns that the source's fills need. */
        record Stored(int store, StoreReader layout) implements Input {}

        record Values(int store, FedValues values) implements Input {}

        record Joined(int left, int right, Join join) implements Input {}
    }

    /**
     * One input of the source.
     *
     * @param inlet the index of the target, or of one of its {@link FillInlet}s
     * @param mask the columns that the input reads
     * @param shared the calls that the source's inputs have in common. The feeder takes rows that are widened for them
     * @param batches present for a fill from a table
     */
    public record InputNode(
            StoreNode.Derived target,
            int inlet,
            long mask,
            SharedCalls shared,
            CompiledInput compiledInput,
            Optional<BatchProjection> batches) {}

    public record FillNode(int id, List<InputNode> inputs) {}
}
