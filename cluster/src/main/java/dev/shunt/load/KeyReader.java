package dev.shunt.load;

import dev.shunt.dataflow.RowChange;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.WritePart;
import dev.shunt.topology.NodeId;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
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
        var reading = new Reading(
                load.keys().hashes().isEmpty() ? load.slices() : List.of(),
                change -> WritePart.keyHash(change.table(), change.key()),
                located,
                up);
        reading.after(CompletableFuture.runAsync(
                () -> load.keys()
                        .hashes()
                        .ifPresent(listed -> Arrays.stream(listed).forEach(reading.hashes::add)),
                background));
        return reading.result;
    }

    /** The same for the {@link #digest} of each key, which only the files can give. */
    public CompletableFuture<KeyHashes> readDigests(
            LoadManifest load, UnaryOperator<LoadFile> located, List<NodeId> up) {
        var reading = new Reading(load.slices(), KeyReader::digest, located, up);
        reading.after(CompletableFuture.completedFuture(null));
        return reading.result;
    }

    /** A second hash of the change's key, for where a collision of the first would lose a write and not only delay it. */
    public static long digest(RowChange change) {
        try {
            MessageDigest sha = MessageDigest.getInstance("SHA-256");
            sha.update(
                    ByteBuffer.allocate(Integer.BYTES).putInt(0, change.table().number()));
            return ByteBuffer.wrap(sha.digest(change.key())).getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private final class Reading {
        private final CompletableFuture<KeyHashes> result = new CompletableFuture<>();
        private final KeyHashes hashes = sets.get();
        private final Iterator<List<LoadFile>> slices;
        private final ToLongFunction<RowChange> hash;
        private final UnaryOperator<LoadFile> located;
        private final List<NodeId> up;

        Reading(
                List<List<LoadFile>> slices,
                ToLongFunction<RowChange> hash,
                UnaryOperator<LoadFile> located,
                List<NodeId> up) {
            this.slices = slices.iterator();
            this.hash = hash;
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
            block.forEach(change -> hashes.add(hash.applyAsLong(change)));
        }
    }
}
