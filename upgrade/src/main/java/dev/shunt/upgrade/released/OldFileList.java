package dev.shunt.upgrade.released;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Checks RocksDB's list of a database's files before RocksDB reads it. RocksDB trusts a record's type before it looks at the
 * checksum, and with some types it never ends. A list that is merely cut short gives an earlier checkpoint, which is refused as that.
 *
 * <p>The list is in blocks. A record lies within one, and has a checksum of its type and contents, a length and a type.
 */
final class OldFileList {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int LENGTH_OFFSET = 4;
    private static final int TYPE_OFFSET = 6;
    private static final int HEADER_BYTES = 7;
    private static final int LAST_PLAIN_TYPE = 4;
    private static final int MASK_ROTATION = 15;
    private static final int MASK_DELTA = 0xa282ead8;

    private OldFileList() {}

    static void verify(Path database) throws IOException {
        Path current = database.resolve("CURRENT");
        String name = new String(OldFiles.contents(current), StandardCharsets.US_ASCII).strip();
        if (!name.matches("MANIFEST-\\d+") || !Files.exists(database.resolve(name))) {
            throw UnreadableFolderException.damaged(current, "it names no list of files");
        }
        ByteBuffer list =
                ByteBuffer.wrap(Files.readAllBytes(database.resolve(name))).order(ByteOrder.LITTLE_ENDIAN);
        for (int at = 0; at + HEADER_BYTES <= list.limit(); ) {
            int length = Short.toUnsignedInt(list.getShort(at + LENGTH_OFFSET));
            int type = Byte.toUnsignedInt(list.get(at + TYPE_OFFSET));
            int end = at + HEADER_BYTES + length;
            if (type <= LAST_PLAIN_TYPE && (end > list.limit() || (length == 0 && type == 0))) {
                return;
            } else if (end > list.limit()
                    || list.getInt(at) != masked(OldFiles.checksum(list.array(), at + TYPE_OFFSET, length + 1))) {
                throw UnreadableFolderException.damaged(database.resolve(name), "a record fails its checksum");
            }
            int leftInBlock = Math.floorMod(-end, BLOCK_BYTES);
            at = leftInBlock < HEADER_BYTES ? end + leftInBlock : end;
        }
    }

    private static int masked(int checksum) {
        return Integer.rotateRight(checksum, MASK_ROTATION) + MASK_DELTA;
    }
}
