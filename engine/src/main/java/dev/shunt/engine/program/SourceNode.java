package dev.shunt.engine.program;

import dev.shunt.engine.join.Join;
import dev.shunt.engine.store.CompiledInput;
import dev.shunt.engine.store.FedValues;
import dev.shunt.expression.SharedCalls;
import java.util.List;

/** One source and all the inputs that read it, so that its changes are found once. */
public record SourceNode(Input input, List<InputNode> inputs) {
    /** Where the changes come from; the numbers are {@link StoreNode#index indexes}. */
    public sealed interface Input {
        record Unit() implements Input {}

        record Stored(int store) implements Input {}

        record Values(int store, FedValues values) implements Input {}

        record Joined(int left, int right, Join join) implements Input {}
    }

    /**
     * One input of the source.
     *
     * @param inlet the index of the target, or the inlet of its {@link Backfill} if the input is part of that
     * @param mask the columns that the input reads
     * @param shared the calls that the source's inputs have in common. The compiled input takes rows that are widened for them
     */
    public record InputNode(
            StoreNode.Derived target, int inlet, long mask, SharedCalls shared, CompiledInput compiledInput) {}
}
