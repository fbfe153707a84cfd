package dev.shunt.worker;

import dev.shunt.codec.Codec;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.engine.Engine;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Decodes edits of the dataflow, and compiles those that are announced ahead of their epoch. It belongs to the loop. */
final class ExpectedDataflow {
    private final Executor threads;
    private byte[] announced = {};
    private CompletableFuture<Dataflow.Edits> compiled;

    ExpectedDataflow(Executor threads) {
        this.threads = threads;
    }

    void compileAhead(byte[] edits, Dataflow present, Engine engine) {
        announced = edits;
        compiled = CompletableFuture.supplyAsync(
                () -> {
                    Dataflow.Edits decoded = read(edits);
                    engine.compileAhead(present.with(decoded));
                    return decoded;
                },
                threads);
    }

    /** Announced edits may have been meant for another dataflow, so what they threw then says nothing. */
    CompletableFuture<Dataflow.Edits> decode(byte[] edits) {
        return Arrays.equals(edits, announced)
                ? compiled.exceptionallyAsync(_ -> read(edits), threads)
                : CompletableFuture.supplyAsync(() -> read(edits), threads);
    }

    private static Dataflow.Edits read(byte[] edits) {
        return Codec.decodeCompressed(edits, Dataflow.Edits.class);
    }
}
