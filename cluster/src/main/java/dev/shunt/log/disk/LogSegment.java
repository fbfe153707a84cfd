package dev.shunt.log.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.shunt.log.trust.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * What one of Ratis's log files holds: a header, then each entry's length, the entry and a checksum, then zeros. Ratis
 * refuses to start on a half-written entry and cannot tell one from damage, so the files are read here first.
 *
 * @param end the last index according to the file's name; that of the open segment does not say
 * @param entries those that can be read, from the start of the file
 * @param soundBytes where they end
 * @param voters the last of them that sets the voters
 */
record LogSegment(
        Path path,
        long start,
        long end,
        List<LogPosition> entries,
        int soundBytes,
        Optional<LogEntryProto> voters,
        boolean damaged) {
    static final String OPEN_PREFIX = "log_inprogress_";
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
    private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);
    /** The least that a disk writes as a whole. */
    private static final int SECTOR_BYTES = 512;

    static List<LogSegment> readAll(Path folder) throws IOException {
        return readAll(folder, FlushIntent.Span.NONE);
    }

    /** {@code unfinished} are the entries that were being flushed together when the node stopped. */
    static List<LogSegment> readAll(Path folder, FlushIntent.Span unfinished) throws IOException {
        var segments = new ArrayList<LogSegment>();
        for (Path path : Durable.list(folder)) {
            Matcher name = NAME.matcher(path.getFileName().toString());
            if (name.matches()) {
                segments.add(read(path, name, unfinished));
            }
        }
        segments.sort(Comparator.comparingLong(LogSegment::start));
        return segments;
    }

    long next() {
        return start + entries.size();
    }

    boolean heldEntriesAfter(long index) {
        return damaged ? end > index : !entries.isEmpty() && next() - 1 > index;
    }

    List<LogEntryProto> readEntries() throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        var all = new ArrayList<LogEntryProto>();
        for (int offset = HEADER.length; all.size() < entries.size(); offset = (int) endOfEntryAt(bytes, offset)) {
            all.add(entryAt(bytes, offset).orElseThrow(() -> new IOException(path + " has changed")));
        }
        return all;
    }

    /** Cuts off what is half written or damaged, and flushes what a crash left in the page cache. */
    void settle() throws IOException {
        if (entries.isEmpty()) {
            Files.delete(path);
            return;
        }
        try (FileChannel channel = FileChannel.open(path, WRITE)) {
            channel.truncate(soundBytes).force(true);
        }
        if (damaged && end != Long.MAX_VALUE) {
            Durable.publish(path, path.resolveSibling("log_" + start + "-" + (next() - 1)));
        }
    }

    private static LogSegment read(Path path, Matcher name, FlushIntent.Span unfinished) throws IOException {
        boolean open = name.group(1) != null;
        long start = Long.parseLong(name.group(open ? 1 : 2));
        long end = open ? Long.MAX_VALUE : Long.parseLong(name.group(3));
        byte[] bytes = Files.readAllBytes(path);
        var entries = new ArrayList<LogPosition>();
        Optional<LogEntryProto> voters = Optional.empty();
        int offset = HEADER.length;
        boolean hasHeader = bytes.length >= offset && Arrays.equals(bytes, 0, offset, HEADER, 0, offset);
        while (hasHeader && offset < bytes.length) {
            Optional<LogEntryProto> entry = entryAt(bytes, offset);
            if (entry.isEmpty() || entry.get().getIndex() != start + entries.size()) {
                break;
            }
            entries.add(new LogPosition(entry.get().getTerm(), entry.get().getIndex()));
            voters = entry.get().hasConfigurationEntry() ? entry : voters;
            offset = (int) endOfEntryAt(bytes, offset);
        }
        boolean damaged = open
                ? !isTorn(
                        bytes,
                        hasHeader ? offset : 0,
                        hasHeader ? endOfEntryAt(bytes, offset) : offset,
                        start + entries.size(),
                        unfinished)
                : start + entries.size() - 1 != end;
        return new LogSegment(path, start, end, entries, offset, voters, damaged);
    }

    private static Optional<LogEntryProto> entryAt(byte[] bytes, int offset) throws IOException {
        long end = endOfEntryAt(bytes, offset);
        if (end == offset || end > bytes.length) {
            return Optional.empty();
        }
        int length = (int) end - Integer.BYTES - offset;
        var checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        if ((int) checksum.getValue() != ByteBuffer.wrap(bytes).getInt(offset + length)) {
            return Optional.empty();
        }
        CodedInputStream input = CodedInputStream.newInstance(bytes, offset, length);
        input.readRawVarint32();
        return Optional.of(LogEntryProto.parseFrom(input));
    }

    /** Where the entry claims to end, or {@code offset} if there is none. */
    private static long endOfEntryAt(byte[] bytes, int offset) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
        try {
            long length = input.readRawVarint32();
            return length <= 0 ? offset : offset + input.getTotalBytesRead() + length + Integer.BYTES;
        } catch (InvalidProtocolBufferException _) {
            return bytes.length - offset < Integer.BYTES ? bytes.length + 1L : offset;
        }
    }

    /**
     * Whether a crash explains why the entry {@code index}, which lies between two offsets, cannot be read. A crash leaves
     * zeros for what it did not write: all from some byte of the entry on, or any of the sectors. But if a whole entry of no unfinished flush follows a hole, that may as
     * well have been flushed and acknowledged, and the hole have come later.
     */
    private static boolean isTorn(byte[] bytes, int from, long to, long index, FlushIntent.Span unfinished)
            throws IOException {
        long lastOfFlush = unfinished.holds(index) ? unfinished.last() : index;
        boolean hole = isZeros(bytes, Math.max(from, to - 1), bytes.length);
        for (long at = from; !hole && (at == from || at < to); at = endOfSector(at)) {
            hole = isZeros(bytes, at, endOfSector(at));
        }
        for (int at = from + 1; hole && at < bytes.length; at++) {
            if (seemsAnEntryAfter(lastOfFlush, bytes, at) && entryAt(bytes, at).isPresent()) {
                return false;
            }
        }
        return hole && !isWholeButForItsLength(bytes, from);
    }

    /** A flipped bit that makes the last entry seem longer also makes it seem to end in zeros. */
    private static boolean isWholeButForItsLength(byte[] bytes, int offset) throws IOException {
        for (int at = offset; at < Math.min(bytes.length, offset + Integer.BYTES); at++) {
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                byte found = bytes[at];
                bytes[at] = (byte) (found & ~(1 << bit));
                boolean whole = bytes[at] != found && entryAt(bytes, offset).isPresent();
                bytes[at] = found;
                if (whole) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Spares nearly every offset a checksum. An entry starts with its length, its term and its index. */
    private static boolean seemsAnEntryAfter(long index, byte[] bytes, int offset) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
        try {
            if (input.readRawVarint64() <= 0 || input.readRawVarint64() != LogEntryProto.TERM_FIELD_NUMBER << 3) {
                return false;
            }
            input.readRawVarint64();
            long ahead = input.readRawVarint64() == LogEntryProto.INDEX_FIELD_NUMBER << 3
                    ? input.readRawVarint64() - index
                    : 0;
            return ahead > 0 && ahead < bytes.length;
        } catch (InvalidProtocolBufferException _) {
            return false;
        }
    }

    private static long endOfSector(long offset) {
        return (offset / SECTOR_BYTES + 1) * SECTOR_BYTES;
    }

    private static boolean isZeros(byte[] bytes, long from, long to) {
        return LongStream.range(from, Math.min(to, bytes.length)).allMatch(i -> bytes[(int) i] == 0);
    }
}
