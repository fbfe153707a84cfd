package dev.shunt.upgrade.released;

import dev.shunt.upgrade.released.ReleasedLog.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * One of Ratis's log files: a header, then each entry's length, the entry and a checksum, then zeros.
 *
 * @param end the last index according to the file's name; that of the open segment does not say
 * @param entries those that can be read, from the start of the file
 * @param voters the last of them that sets the voters
 */
record OldSegment(
        Path path, long start, long end, List<Position> entries, Optional<LogEntryProto> voters, boolean damaged) {
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d{1,18})|(\\d{1,18})-(\\d{1,18}))");
    private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);

    /** The least that a disk writes as a whole. */
    private static final int SECTOR_BYTES = 512;

    /** The entries, both included, that were being flushed together when the node stopped. */
    record Flush(long first, long last) {
        static final Flush NONE = new Flush(0, -1);
    }

    static List<OldSegment> allIn(Path folder, Flush unfinished) throws IOException {
        var segments = new ArrayList<OldSegment>();
        for (Map.Entry<Path, Matcher> file : OldFiles.list(folder, NAME).entrySet()) {
            segments.add(read(file.getKey(), file.getValue(), unfinished));
        }
        segments.sort(Comparator.comparingLong(OldSegment::start));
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
            all.add(entryAt(bytes, offset)
                    .orElseThrow(() -> UnreadableFolderException.damaged(path, "it changed as it was read")));
        }
        return all;
    }

    private static OldSegment read(Path path, Matcher name, Flush unfinished) throws IOException {
        boolean open = name.group(1) != null;
        long start = Long.parseLong(name.group(open ? 1 : 2));
        long end = open ? Long.MAX_VALUE : Long.parseLong(name.group(3));
        byte[] bytes = Files.readAllBytes(path);
        var entries = new ArrayList<Position>();
        Optional<LogEntryProto> voters = Optional.empty();
        boolean hasHeader = Arrays.equals(Arrays.copyOf(bytes, HEADER.length), HEADER);
        int offset = hasHeader ? HEADER.length : 0;
        while (hasHeader && offset < bytes.length) {
            Optional<LogEntryProto> entry =
                    entryAt(bytes, offset).filter(found -> found.getIndex() == start + entries.size());
            if (entry.isEmpty()) {
                break;
            }
            entries.add(new Position(entry.get().getTerm(), entry.get().getIndex()));
            voters = entry.get().hasConfigurationEntry() ? entry : voters;
            offset = (int) endOfEntryAt(bytes, offset);
        }
        long next = start + entries.size();
        long lastOfFlush = unfinished.first <= next && next <= unfinished.last ? unfinished.last : next;
        boolean sound = open
                ? isTorn(bytes, offset, hasHeader ? endOfEntryAt(bytes, offset) : HEADER.length, lastOfFlush)
                : next - 1 == end;
        return new OldSegment(path, start, end, entries, voters, !sound);
    }

    private static Optional<LogEntryProto> entryAt(byte[] bytes, int offset) throws IOException {
        long end = endOfEntryAt(bytes, offset);
        int length = (int) end - Integer.BYTES - offset;
        if (end == offset
                || end > bytes.length
                || OldFiles.checksum(bytes, offset, length)
                        != ByteBuffer.wrap(bytes).getInt(offset + length)) {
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
     * Whether a crash explains why the entry between two offsets cannot be read. A crash leaves zeros for what it did not write: all
     * from some byte of the entry on, or any of the sectors. But if a whole entry of a later flush follows the hole, this one was
     * flushed, and may have been acknowledged.
     */
    private static boolean isTorn(byte[] bytes, int from, long to, long lastOfFlush) throws IOException {
        boolean hole = isZeros(bytes, Math.max(from, to - 1), bytes.length);
        for (long at = from; !hole && (at == from || at < to); at = endOfSector(at)) {
            hole = isZeros(bytes, at, endOfSector(at));
        }
        for (int at = from + 1; hole && at < bytes.length; at++) {
            hole = bytes[at] == 0
                    || !seemsAnEntryAfter(lastOfFlush, bytes, at)
                    || entryAt(bytes, at).isEmpty();
        }
        return hole && !isWholeButForItsLength(bytes, from);
    }

    /** A flipped bit that makes the last entry seem longer also makes it seem to end in zeros. */
    private static boolean isWholeButForItsLength(byte[] bytes, int offset) throws IOException {
        byte[] entry = Arrays.copyOfRange(bytes, offset, bytes.length);
        for (int bit = 0; bit < Math.min(Integer.SIZE, (long) Byte.SIZE * entry.length); bit++) {
            int at = bit / Byte.SIZE;
            entry[at] = (byte) (bytes[offset + at] & ~(1 << (bit % Byte.SIZE)));
            if (entry[at] != bytes[offset + at] && entryAt(entry, 0).isPresent()) {
                return true;
            }
            entry[at] = bytes[offset + at];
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
        return LongStream.range(from, Math.min(to, bytes.length)).allMatch(at -> bytes[(int) at] == 0);
    }
}
