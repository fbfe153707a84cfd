package dev.shunt.coordinator.epoch;

import dev.shunt.codec.Codec;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.protocol.ToWorker;
import java.util.function.Supplier;

/** Gives one generation's workers each dataflow as edits to the one before. */
final class DataflowSender {
    private record Encoded(Dataflow.Edits edits, byte[] bytes) {}

    private final GenerationWorkers workers;
    private Dataflow sent = Dataflow.EMPTY;

    /** Null before the first. */
    private Encoded last;

    DataflowSender(GenerationWorkers workers) {
        this.workers = workers;
    }

    /** For the epoch that starts now. The result is slow, and may be asked for on any thread. */
    Supplier<byte[]> send(Dataflow next) {
        Dataflow before = sent;
        sent = next;
        return () -> encode(next.editsSince(before));
    }

    /** Has the workers compile a dataflow beside their epochs, though it may never come into force. */
    void announce(Dataflow likely) {
        Dataflow before = sent;
        workers.hint(
                ToWorker.EXPECT_DATAFLOW,
                () -> encode(likely.editsSince(before)),
                (fence, edits) ->
                        new ToWorker.ExpectDataflow(fence, workers.generation().number(), edits));
    }

    private synchronized byte[] encode(Dataflow.Edits edits) {
        if (last == null || !last.edits.equals(edits)) {
            last = new Encoded(edits, Codec.encodeCompressed(edits));
        }
        return last.bytes;
    }
}
