package dev.shunt.replica.files;

import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;

/** Serves pieces of the files that this node has offered. */
public final class FileServer {
    static final Endpoint<Read, Chunk> READ = new Endpoint<>("replica.read", Read.class, Chunk.class);

    /** An offer that nobody has read for so long was made to a node that has since failed. */
    private static final Duration LEASE = Duration.ofSeconds(60);

    private static final int PAGE_BYTES = 4096;

    private final Map<Long, Offered> offers = new ConcurrentHashMap<>();
    private final Map<NodeId, Long> lastReadNanos = new ConcurrentHashMap<>();

    public FileServer(Transport transport, Executor executor) {
        transport.serve(READ, (from, read) -> {
            lastReadNanos.put(from, System.nanoTime());
            return CompletableFuture.supplyAsync(() -> read(read), executor);
        });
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

    /** Offers the files in a scratch folder, and takes it over. */
    public Offer offer(Scratch.Place folder) throws IOException {
        return offer(folder, false);
    }

    /** Serves filler for each page that the disk refuses to read, so it is only for files with checksums of their own. */
    public Offer offerDamaged(Scratch.Place folder) throws IOException {
        return offer(folder, true);
    }

    private Offer offer(Scratch.Place folder, boolean damaged) throws IOException {
        List<Path> paths = Disk.list(folder.path());
        List<Offer.File> files = new ArrayList<>();
        for (Path path : paths) {
            files.add(new Offer.File(path.getFileName().toString(), Files.size(path)));
        }
        // Random, so that a download that began before a restart cannot go on with other files.
        long id = ThreadLocalRandom.current().nextLong();
        offers.put(id, new Offered(folder, paths, damaged));
        return new Offer(id, files);
    }

    /** Ends an offer and deletes its folder. */
    public void withdraw(long offer) {
        Offered offered = offers.remove(offer);
        if (offered != null) {
            offered.folder.close();
        }
    }

    public void withdrawAbandoned() {
        offers.forEach((id, offered) -> {
            if (System.nanoTime() - offered.lastReadNanos > LEASE.toNanos()) {
                withdraw(id);
            }
        });
    }

    private Chunk read(Read read) {
        Offered offered = offers.get(read.offer());
        if (offered == null) {
            throw new IllegalStateException("The files are no longer on offer");
        }
        offered.lastReadNanos = System.nanoTime();
        byte[] bytes = new byte[read.length()];
        try (RandomAccessFile file =
                new RandomAccessFile(offered.paths.get(read.file()).toFile(), "r")) {
            if (offered.damaged) {
                readWhatIsLeft(file, read.offset(), bytes);
            } else {
                file.seek(read.offset());
                file.readFully(bytes);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Chunk(bytes, checksum(bytes));
    }

    private static void readWhatIsLeft(RandomAccessFile file, long offset, byte[] bytes) {
        for (int from = 0; from < bytes.length; from += PAGE_BYTES) {
            int to = Math.min(from + PAGE_BYTES, bytes.length);
            try {
                file.seek(offset + from);
                file.readFully(bytes, from, to - from);
            } catch (IOException _) {
                // Zeros could pass for an append that a crash tore.
                Arrays.fill(bytes, from, to, (byte) -1);
            }
        }
    }

    static int checksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    record Read(long offer, int file, long offset, int length) {}

    record Chunk(byte[] bytes, int checksum) {}

    private static final class Offered {
        final Scratch.Place folder;
        final List<Path> paths;
        final boolean damaged;
        volatile long lastReadNanos = System.nanoTime();

        Offered(Scratch.Place folder, List<Path> paths, boolean damaged) {
            this.folder = folder;
            this.paths = paths;
            this.damaged = damaged;
        }
    }
}
