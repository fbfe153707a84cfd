package dev.shunt.engine.shard;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.engine.guard.ShardGuard;
import dev.shunt.engine.program.Inlet;
import dev.shunt.engine.program.SourceNode;
import dev.shunt.value.vector.Batch;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Takes one source's changes through the inputs that read it. Each batch goes through them all, as they share expressions. */
final class SourcePass {
    private final List<SourceNode.InputNode> inputs;
    private final List<Integer> key;
    private final ShardGuard guard;
    private final BiConsumer<Inlet, WeightedBatch> output;

    /** @param key as for {@link ChangedBatch} */
    SourcePass(
            List<SourceNode.InputNode> inputs,
            List<Integer> key,
            ShardGuard guard,
            BiConsumer<Inlet, WeightedBatch> output) {
        this.inputs = inputs;
        this.key = key;
        this.guard = guard;
        this.output = output;
    }

    void give(WeightedBatch changes) {
        var changed = new ChangedBatch(changes, key);
        for (SourceNode.InputNode input : inputs) {
            Batch rows = changed.affecting(input.flow().columns());
            if (rows.size() > 0) {
                guard.run(List.of(input.target().store().id()), work -> {
                    guard.expectRows(rows.size());
                    work.countSteps(rows.size());
                    feed(input, rows, work);
                });
                if (rows.longResultBytes() > guard.bytesOfABatch() / 4) {
                    changed.forgetResults();
                }
            }
        }
    }

    /** In parts, if the values that are made of the rows are long. A part lets go of its values before the next. */
    private void feed(SourceNode.InputNode input, Batch rows, WorkContext work) {
        int most = rows.size();
        for (int from = 0; from < rows.size(); ) {
            int until = Math.min(rows.size(), from + most);
            Batch part = most == rows.size()
                    ? rows
                    : rows.apart(IntStream.range(from, until).toArray());
            WorkContext bounded = work.child("a batch", part.size() == 1 ? Long.MAX_VALUE : guard.bytesOfABatch());
            List<WeightedBatch> made;
            try {
                made = bounded.evaluate(() -> input.flow().apply(part));
            } catch (WorkFailure.OutOfMemory full) {
                if (!full.limit().equals(bounded)) {
                    throw full;
                }
                most = Math.ceilDiv(part.size(), 4);
                continue;
            }
            for (int index = 0; index < made.size(); index++) {
                output.accept(input.inlets().get(index), made.get(index));
            }
            from = until;
        }
    }
}
