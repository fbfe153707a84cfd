package dev.shunt.replica;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads files into the system's cache, in order. A leader's first epochs would otherwise fetch them a page fault at a time, at a tenth
 * of the disk's speed, while all views wait. See journal/leading-when-ready.md.
 */
final class CacheWarmer {
    private static final Logger LOG = LoggerFactory.getLogger(CacheWarmer.class);
    private static final Pattern AVAILABLE = Pattern.compile("MemAvailable:\\s*(\\d+) kB");
    private static final int PIECE_BYTES = 256 << 10;

    /** A leader that must fetch no more of its pages from the disk keeps the pace. */
    private static final double NEGLIGIBLE_SHARE = 0.02;

    /** Once the node leads, the JVM's buffers and the files that it writes take the rest. */
    private static final double SHARE_THAT_STAYS = 2.0 / 3;

    private interface Missing {
        void accept(FileChannel file, long offset, int length) throws IOException;
    }

    private final BooleanSupplier isCalledOff;

    CacheWarmer(BooleanSupplier isCalledOff) {
        this.isCalledOff = isCalledOff;
    }

    /** Whether files that have been read are all but wholly in memory, and there is room to keep them and those that share it. */
    static boolean willStay(long bytes, long missingBytes, long sharingBytes, long roomBytes) {
        return missingBytes <= NEGLIGIBLE_SHARE * bytes && sharingBytes <= SHARE_THAT_STAYS * roomBytes;
    }

    /** What the cache can hold, with what it holds now. A container's limit counts, less the heap. */
    static long roomInMemory() {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long available;
        try {
            Matcher line = AVAILABLE.matcher(Files.readString(Path.of("/proc/meminfo")));
            available = line.find() ? Long.parseLong(line.group(1)) << 10 : system.getFreeMemorySize();
        } catch (IOException notLinux) {
            available = system.getFreeMemorySize();
        }
        return Math.min(
                available, system.getTotalMemorySize() - Runtime.getRuntime().maxMemory());
    }

    /**
     * Small files get their room first, as every lookup passes through the newest runs. Returns the bytes that it had to ask for.
     *
     * @param sizes all the files that share the room, of which the others are in use already
     */
    long read(Set<Path> wanted, Map<Path, Long> sizes, long roomBytes) {
        var buffer = ByteBuffer.allocateDirect(PIECE_BYTES);
        long left = roomBytes;
        long bytesRead = 0;
        for (var file :
                sizes.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
            if (left > 0 && wanted.contains(file.getKey())) {
                bytesRead += forEachMissing(
                        file.getKey(),
                        left,
                        (channel, offset, length) -> channel.read(buffer.clear().limit(length), offset));
            }
            left -= file.getValue();
        }
        return bytesRead;
    }

    /** Asks the system, since it may have dropped what was read. */
    long bytesNotInMemory(Set<Path> files) {
        return files.stream()
                .mapToLong(file -> forEachMissing(file, Long.MAX_VALUE, (_, _, _) -> {}))
                .sum();
    }

    /** Returns their bytes. The mapping is only asked, and never touched. */
    private long forEachMissing(Path file, long mostBytes, Missing pieces) {
        long missing = 0;
        try (var channel = FileChannel.open(file);
                var arena = Arena.ofConfined()) {
            long size = Math.min(channel.size(), mostBytes);
            MemorySegment mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, size, arena);
            for (long offset = 0; offset < size && !isCalledOff.getAsBoolean(); offset += PIECE_BYTES) {
                int length = (int) Math.min(PIECE_BYTES, size - offset);
                if (!mapped.asSlice(offset, length).isLoaded()) {
                    pieces.accept(channel, offset, length);
                    missing += length;
                }
            }
        } catch (IOException e) {
            // A checkpoint may have deleted it. Damage is left to those who use or scrub the file.
            LOG.debug("could not read {} ahead", file, e);
        }
        return missing;
    }
}
