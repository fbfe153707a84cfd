package dev.shunt.load;

import dev.shunt.loop.Futures;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.WritePart;
import dev.shunt.topology.NodeId;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Finds the keys that a committed load writes, in its files unless the log has their hashes. */
public record KeyReader(LoadFiles files, Supplier<KeyHashes> sets, Executor background) {
    /**
     * The caller closes the result. Cancelling it stops the reading.
     *
     * @param located gives a file with all the nodes that hold it
     * @param up the nodes to ask first
     */
    public CompletableFuture<KeyHashes> read(LoadManifest load, UnaryOperator<LoadFile> located, List<NodeId> up) {
        var reading = new Reading(load, located, up);
        reading.after(CompletableFuture.runAsync(
                () -> load.keys()
                        .hashes()
                        .ifPresent(listed -> Arrays.stream(listed).forEach(reading.hashes::add)),
                background));
        return reading.result;
    }

    private final class Reading {
        private final CompletableFuture<KeyHashes> result = new CompletableFuture<>();
        private final KeyHashes hashes = sets.get();
        private final Iterator<List<LoadFile>> slices;
        private final UnaryOperator<LoadFile> located;
        private final List<NodeId> up;

        Reading(LoadManifest load, UnaryOperator<LoadFile> located, List<NodeId> up) {
            slices = load.slices().stream()
                    .filter(_ -> load.keys().hashes().isEmpty())
                    .iterator();
            this.located = located;
            this.up = up;
        }

        void after(CompletableFuture<?> step) {
            var _ = step.thenRunAsync(this::next, background).exceptionally(failure -> {
                hashes.close();
                result.completeExceptionally(failure);
                return null;
            });
        }

        private void next() {
            if (result.isDone()) {
                hashes.close();
            } else if (slices.hasNext()) {
                after(Futures.all(slices.next().stream()
                                .map(file -> files.read(located.apply(file), up))
                                .toList())
                        .thenAcceptAsync(blocks -> blocks.forEach(this::add), background));
            } else {
                hashes.sort();
                if (!result.complete(hashes)) {
                    hashes.close();
                }
            }
        }

        private void add(ChangeBlock block) {
            block.forEach(change -> hashes.add(WritePart.keyHash(change.table(), change.key())));
        }
    }
}
