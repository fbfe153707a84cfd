package dev.shunt.storage.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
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
    private static final int LAST_PLAIN_TYPE = 4;
    private static final int MASK_ROTATION = 15;
    private static final int MASK_DELTA = 0xa282ead8;

    private RocksManifest() {}

    /** Throws as RocksDB does for other damage. A list that cannot be found or read is left for RocksDB to report. */
    static void check(Path folder) throws RocksDBException {
        byte[] bytes;
        try {
            String name = new String(Files.readAllBytes(folder.resolve("CURRENT")), US_ASCII).strip();
            bytes = name.matches("MANIFEST-\\d+") ? Files.readAllBytes(folder.resolve(name)) : new byte[0];
        } catch (IOException _) {
            return;
        }
        if (isDamaged(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN))) {
            throw new RocksDBException(
                    "a record of its MANIFEST is damaged", new Status(Status.Code.Corruption, Status.SubCode.None, ""));
        }
    }

    private static boolean isDamaged(ByteBuffer file) {
        for (int at = 0; at + HEADER_BYTES <= file.limit(); ) {
            int length = Short.toUnsignedInt(file.getShort(at + LENGTH_OFFSET));
            int type = Byte.toUnsignedInt(file.get(at + TYPE_OFFSET));
            int end = at + HEADER_BYTES + length;
            if (length == 0 && type == 0) {
                // A crash leaves zeros for what it did not write.
                return false;
            } else if (end > file.limit()) {
                return type > LAST_PLAIN_TYPE || isWholeButForItsLength(file, at);
            }
            var checksum = new CRC32C();
            checksum.update(file.array(), at + TYPE_OFFSET, length + 1);
            if (masked(checksum) != file.getInt(at)) {
                return true;
            }
            int leftInBlock = Math.floorMod(-end, BLOCK_BYTES);
            at = leftInBlock < HEADER_BYTES ? end + leftInBlock : end;
        }
        return false;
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
