package dev.shunt.replica.files;

import dev.shunt.storage.checkpoint.ReplicaFiles;
import dev.shunt.topology.NodeId;
import dev.shunt.trace.files.CheckedFiles;
import dev.shunt.trace.files.RunFile;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;

/** Reads the files that another node has offered, with a few chunks in flight. It blocks, and any number of threads may use it. */
public final class Downloader {
    private static final int CHUNK_BYTES = 512 * 1024;
    private static final int GENTLE_CHUNK_BYTES = 32 * 1024;
    private static final int WINDOW_CHUNKS = 8;
    /** For all downloads together. On a thin link more would only wait in a queue, where they would seem lost. */
    private static final int CHUNKS_FROM_EACH_NODE = 16;

    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Transport transport;
    private final BooleanSupplier gently;
    private final Map<NodeId, Semaphore> turns = new ConcurrentHashMap<>();

    public Downloader(Transport transport) {
        this(transport, () -> false);
    }

    /** While {@code gently}, it asks for one small chunk at a time, so that no queue builds up on a thin link. */
    public Downloader(Transport transport, BooleanSupplier gently) {
        this.transport = transport;
        this.gently = gently;
    }

    /** The chunks' checksums vouch only for the way here. If the other node's disk has rotted unnoticed, it is told. */
    public ReplicaFiles.Source source(NodeId from, Offer offer, RunFile file) {
        return pieces -> {
            var checksum = new CRC32C();
            Deque<CompletableFuture<FileServer.Chunk>> window = new ArrayDeque<>();
            for (long requested = 0; requested < file.bytes() || !window.isEmpty(); ) {
                boolean gentle = gently.getAsBoolean();
                while (requested < file.bytes() && window.size() < (gentle ? 1 : WINDOW_CHUNKS)) {
                    int length = (int) Math.min(gentle ? GENTLE_CHUNK_BYTES : CHUNK_BYTES, file.bytes() - requested);
                    window.addLast(askInTurn(from, new FileServer.Read(offer.id(), file, requested, length, false)));
                    requested += length;
                }
                byte[] piece = receive(from, window.removeFirst());
                checksum.update(piece);
                pieces.accept(piece);
            }
            if ((int) checksum.getValue() != file.checksum()) {
                transport
                        .call(from, FileServer.VERIFY, new Offer(offer.id(), List.of(file)))
                        .copy()
                        .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                        .exceptionally(_ -> null)
                        .join();
            }
        };
    }

    /** A part of a file that may be damaged, with filler for the pages that cannot be read. */
    public byte[] readRemains(NodeId from, Offer offer, RunFile file, long offset, int length)
            throws IOException, InterruptedException {
        return receive(from, askInTurn(from, new FileServer.Read(offer.id(), file, offset, length, true)));
    }

    private CompletableFuture<FileServer.Chunk> askInTurn(NodeId from, FileServer.Read read)
            throws InterruptedException {
        Semaphore turn = turns.computeIfAbsent(from, _ -> new Semaphore(CHUNKS_FROM_EACH_NODE, true));
        turn.acquire();
        CompletableFuture<FileServer.Chunk> reply = transport
                .call(from, FileServer.READ, read)
                .copy()
                .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        var _ = reply.whenComplete((_, _) -> turn.release());
        return reply;
    }

    private static byte[] receive(NodeId from, CompletableFuture<FileServer.Chunk> reply)
            throws IOException, InterruptedException {
        FileServer.Chunk chunk;
        try {
            chunk = reply.get();
        } catch (ExecutionException e) {
            throw new IOException("Cannot read a file from " + from, e);
        }
        if (CheckedFiles.checksum(chunk.bytes(), 0, chunk.bytes().length) != chunk.checksum()) {
            throw new IOException("A piece of a file from " + from + " was damaged on its way");
        }
        return chunk.bytes();
    }
}
