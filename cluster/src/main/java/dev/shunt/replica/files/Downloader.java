package dev.shunt.replica.files;

import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Copies another node's offer to this disk, with a few chunks in flight. It blocks, and any number of threads may use it. */
public final class Downloader {
    private static final int CHUNK_BYTES = 512 * 1024;
    private static final int GENTLE_CHUNK_BYTES = 32 * 1024;
    private static final int WINDOW_CHUNKS = 8;
    /** For all downloads together. On a thin link more would only wait in a queue, where they would seem lost. */
    private static final int CHUNKS_FROM_EACH_NODE = 16;
    /** A large file is flushed as it comes, so that no flush of the log has to wait behind all of it. */
    private static final int CHUNKS_EACH_FLUSH = 32;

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

    /** Creates the folder and the files in it. Their contents are flushed, but not their names. */
    public void download(NodeId from, Offer offer, Path folder) throws IOException, InterruptedException {
        Files.createDirectory(folder);
        for (int index = 0; index < offer.files().size(); index++) {
            Path target = folder.resolve(offer.files().get(index).name());
            if (!folder.equals(target.normalize().getParent())) {
                throw new IOException(from + " offered a file outside its folder: " + target);
            }
            downloadFile(from, offer, index, target);
        }
    }

    private void downloadFile(NodeId from, Offer offer, int index, Path target)
            throws IOException, InterruptedException {
        long bytes = offer.files().get(index).bytes();
        Deque<CompletableFuture<FileServer.Chunk>> window = new ArrayDeque<>();
        try (FileOutputStream file = new FileOutputStream(target.toFile())) {
            long requested = 0;
            for (int chunks = 1; requested < bytes || !window.isEmpty(); chunks++) {
                boolean gentle = gently.getAsBoolean();
                while (requested < bytes && window.size() < (gentle ? 1 : WINDOW_CHUNKS)) {
                    int length = (int) Math.min(gentle ? GENTLE_CHUNK_BYTES : CHUNK_BYTES, bytes - requested);
                    var read = new FileServer.Read(offer.id(), index, requested, length);
                    window.addLast(askInTurn(from, read));
                    requested += length;
                }
                file.write(receive(from, window.removeFirst()));
                if (chunks % CHUNKS_EACH_FLUSH == 0) {
                    file.getFD().sync();
                }
            }
            file.getFD().sync();
        }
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
        if (FileServer.checksum(chunk.bytes()) != chunk.checksum()) {
            throw new IOException("A piece of a file from " + from + " was damaged on its way");
        }
        return chunk.bytes();
    }
}
