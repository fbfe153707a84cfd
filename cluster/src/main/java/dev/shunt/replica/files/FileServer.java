package dev.shunt.replica.files;

import com.google.common.util.concurrent.RateLimiter;
import dev.shunt.storage.checkpoint.Pin;
import dev.shunt.storage.checkpoint.ReplicaFiles;
import dev.shunt.topology.NodeId;
import dev.shunt.trace.files.CheckedFiles;
import dev.shunt.trace.files.ColdReads;
import dev.shunt.trace.files.Folder;
import dev.shunt.trace.files.NewFile;
import dev.shunt.trace.files.RunFile;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;

/** Serves pieces of the files that this node has offered. */
public final class FileServer {
    static final Endpoint<Read, Chunk> READ = new Endpoint<>("replica.read", Read.class, Chunk.class);
    static final Endpoint<Offer, Void> VERIFY = new Endpoint<>("replica.verify", Offer.class, Void.class);

    /** An offer that nobody has read for so long was made to a node that has since failed. */
    private static final Duration LEASE = Duration.ofSeconds(60);

    /** From the disk, for all whole copies together: a quarter of an ordinary cloud disk. */
    private static final int WHOLE_COPY_BYTES_A_SECOND = 32 << 20;

    private final RateLimiter wholeCopies = RateLimiter.create(WHOLE_COPY_BYTES_A_SECOND);
    private final Map<Long, Offered> offers = new ConcurrentHashMap<>();
    private final Map<NodeId, Long> lastReadNanos = new ConcurrentHashMap<>();

    public FileServer(Transport transport, Executor executor) {
        transport.serve(READ, (from, read) -> {
            lastReadNanos.put(from, System.nanoTime());
            return CompletableFuture.supplyAsync(() -> read(read), executor);
        });
        transport.serve(
                VERIFY,
                (_, suspect) -> CompletableFuture.runAsync(
                        () -> suspect.files().forEach(offered(suspect.id()).replica::verify), executor));
    }

    /** Whether a node has asked for a piece of any offer so recently. */
    public boolean wasReadBy(NodeId node, Duration within) {
        return lastReadNanos.containsKey(node) && System.nanoTime() - lastReadNanos.get(node) < within.toNanos();
    }

    /** Whether an offer stands, and was made or read so recently. */
    public boolean isInUse(long offer, Duration within) {
        Offered offered = offers.get(offer);
        return offered != null && System.nanoTime() - offered.lastReadNanos < within.toNanos();
    }

    /** Pins the files until the offer ends. The replica's other files can be read too, as its manifest may be lost. */
    public Offer offer(ReplicaFiles replica, Collection<RunFile> files) {
        // Random, so that a download that began before a restart cannot go on without a pin.
        long id = ThreadLocalRandom.current().nextLong();
        offers.put(id, new Offered(replica, files));
        return new Offer(id, List.copyOf(files));
    }

    /** The offer is of most of a replica, so its reading must leave the memory and most of the disk to this node's leaders. */
    public void markWhole(long offer) {
        offered(offer).isWhole = true;
    }

    private void awaitTheDisk(int bytes) {
        if (ColdReads.OF_NODE.leadersAreAtWork()) {
            wholeCopies.acquire(bytes);
        }
    }

    public void withdraw(long offer) {
        Offered offered = offers.remove(offer);
        if (offered != null) {
            offered.pin.close();
        }
    }

    public void withdrawAbandoned() {
        offers.forEach((id, offered) -> {
            if (System.nanoTime() - offered.lastReadNanos > LEASE.toNanos()) {
                withdraw(id);
            }
        });
    }

    private Offered offered(long offer) {
        Offered offered = offers.get(offer);
        if (offered == null) {
            throw new IllegalStateException("The file is no longer on offer");
        }
        offered.lastReadNanos = System.nanoTime();
        return offered;
    }

    private Chunk read(Read read) {
        ReplicaFiles replica = offered(read.offer()).replica;
        Folder folder = replica.checked().folder();
        byte[] bytes;
        try {
            bytes = offered(read.offer()).isWhole
                    ? folder.readInPassing(read.file().name(), read.offset(), read.length(), this::awaitTheDisk)
                    : folder.read(read.file().name(), read.offset(), read.length());
        } catch (IOException e) {
            if (!read.remains()) {
                replica.verify(read.file());
                throw new UncheckedIOException(e);
            }
            bytes = readWhatIsLeft(folder, read);
        }
        return new Chunk(bytes, CheckedFiles.checksum(bytes, 0, bytes.length));
    }

    private static byte[] readWhatIsLeft(Folder folder, Read read) {
        var bytes = new byte[read.length()];
        String name = read.file().name();
        for (int from = 0; from < bytes.length; from += NewFile.PAGE_BYTES) {
            int until = Math.min(from + NewFile.PAGE_BYTES, bytes.length);
            try {
                int length = Math.clamp(folder.size(name) - read.offset() - from, 0, until - from);
                System.arraycopy(folder.read(name, read.offset() + from, length), 0, bytes, from, length);
            } catch (IOException _) {
                Arrays.fill(bytes, from, until, (byte) -1);
            }
        }
        return bytes;
    }

    /** @param remains whether filler will do for what cannot be read */
    public record Read(long offer, RunFile file, long offset, int length, boolean remains) {}

    record Chunk(byte[] bytes, int checksum) {}

    private static final class Offered {
        final ReplicaFiles replica;
        final Pin pin;
        volatile boolean isWhole;
        volatile long lastReadNanos = System.nanoTime();

        Offered(ReplicaFiles replica, Collection<RunFile> files) {
            this.replica = replica;
            pin = replica.pin(files);
        }
    }
}
