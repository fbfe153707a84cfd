package dev.shunt.storage.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Checks RocksDB's list of a database's files before RocksDB reads it. RocksDB trusts a record's length and type before it
 * looks at the checksum. If a length is too long, it takes the rest for a torn append, and deletes the files that are named
 * there. With some types it never ends.
 *
 * <p>The list is in blocks. A record lies within one, and has a checksum of its type and contents, a length and a type.
 */
final class RocksManifest {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int LENGTH_OFFSET = 4;
    private static final int TYPE_OFFSET = 6;
    private static final int HEADER_BYTES = 7;
    private static final int WHOLE_TYPE = 1;
    private static final int FIRST_PIECE_TYPE = 2;
    private static final int LAST_PLAIN_TYPE = 4;
    private static final byte DELETED_FILE_TAG = 6;
    private static final int MASK_ROTATION = 15;
    private static final int MASK_DELTA = 0xa282ead8;

    private RocksManifest() {}

    /** Throws as RocksDB does for other damage. A list that cannot be found or read is left for RocksDB to report. */
    static void check(Path folder) throws RocksDBException {
        byte[] bytes;
        try {
            Optional<String> name = nameIn(folder);
            bytes = name.isPresent() ? Files.readAllBytes(folder.resolve(name.get())) : new byte[0];
        } catch (IOException _) {
            return;
        }
        if (isDamaged(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN))) {
            throw new RocksDBException(
                    "a record of its MANIFEST is damaged", new Status(Status.Code.Corruption, Status.SubCode.None, ""));
        }
    }

    /** Of the list that is in use. */
    static Optional<String> nameIn(Path folder) {
        try {
            return Optional.of(new String(Files.readAllBytes(folder.resolve("CURRENT")), US_ASCII).strip())
                    .filter(name -> name.matches("MANIFEST-\\d+"));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Takes a file of level 0 off the list of a database that is closed. Only for a copy that is to be read. */
    static void dropFromLevelZero(Path folder, long fileNumber) throws IOException {
        ByteBuffer record = ByteBuffer.allocate(32).order(ByteOrder.LITTLE_ENDIAN);
        record.position(TYPE_OFFSET)
                .put((byte) WHOLE_TYPE)
                .put(DELETED_FILE_TAG)
                .put((byte) 0);
        long rest = fileNumber;
        for (; rest >= 0x80; rest >>>= 7) {
            record.put((byte) (rest | 0x80));
        }
        int end = record.put((byte) rest).position();
        var checksum = new CRC32C();
        checksum.update(record.array(), TYPE_OFFSET, end - TYPE_OFFSET);
        record.putInt(0, masked(checksum)).putShort(LENGTH_OFFSET, (short) (end - HEADER_BYTES));
        Path list = folder.resolve(nameIn(folder).orElseThrow());
        int leftInBlock = Math.floorMod(-Files.size(list), BLOCK_BYTES);
        Files.write(list, new byte[leftInBlock < end ? leftInBlock : 0], APPEND);
        Files.write(list, Arrays.copyOf(record.array(), end), APPEND);
    }

    private static boolean isDamaged(ByteBuffer file) {
        for (int at = 0; at + HEADER_BYTES <= file.limit(); ) {
            int length = Short.toUnsignedInt(file.getShort(at + LENGTH_OFFSET));
            int type = Byte.toUnsignedInt(file.get(at + TYPE_OFFSET));
            int end = at + HEADER_BYTES + length;
            if (length == 0 && type == 0) {
                // A crash leaves zeros for what it did not write, but each record is flushed before the next.
                return IntStream.range(at + 1, file.limit() - HEADER_BYTES)
                        .anyMatch(later -> beginsRecord(file, later));
            } else if (end > file.limit()) {
                return type > LAST_PLAIN_TYPE || isWholeButForItsLength(file, at);
            } else if (!isRecord(file, at)) {
                return true;
            }
            int leftInBlock = Math.floorMod(-end, BLOCK_BYTES);
            at = leftInBlock < HEADER_BYTES ? end + leftInBlock : end;
        }
        return false;
    }

    /** The later pieces of a record that spans blocks may outlive its first in a crash. */
    private static boolean beginsRecord(ByteBuffer file, int at) {
        int type = file.get(at + TYPE_OFFSET);
        return (type == WHOLE_TYPE || type == FIRST_PIECE_TYPE) && isRecord(file, at);
    }

    private static boolean isRecord(ByteBuffer file, int at) {
        int length = Short.toUnsignedInt(file.getShort(at + LENGTH_OFFSET));
        if (at + HEADER_BYTES + length > file.limit()) {
            return false;
        }
        var checksum = new CRC32C();
        checksum.update(file.array(), at + TYPE_OFFSET, length + 1);
        return masked(checksum) == file.getInt(at);
    }

    private static boolean isWholeButForItsLength(ByteBuffer file, int start) {
        var checksum = new CRC32C();
        for (int at = start + TYPE_OFFSET; at < file.limit(); at++) {
            checksum.update(file.get(at));
            if (masked(checksum) == file.getInt(start)) {
                return true;
            }
        }
        return false;
    }

    private static int masked(CRC32C checksum) {
        return Integer.rotateRight((int) checksum.getValue(), MASK_ROTATION) + MASK_DELTA;
    }
}
