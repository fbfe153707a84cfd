package dev.shunt.trace.files;

/** Recently read blocks. Each has one slot, which it takes from whichever block was there. */
final class BlockCache {
    private static final int MOST_BLOCK_BYTES = 8 << 10;
    private static final Entry[] SLOTS = new Entry[Integer.getInteger("shunt.cachedBlocks", 1 << 16)];

    private record Entry(OpenFile file, long offset, byte[] bytes) {}

    private BlockCache() {}

    static boolean tryRead(OpenFile file, long offset, byte[] into, int at, int length) {
        Entry entry = SLOTS.length == 0 ? null : SLOTS[slotOf(file, offset)];
        if (entry == null || entry.file != file || entry.offset != offset || entry.bytes.length != length) {
            return false;
        }
        System.arraycopy(entry.bytes, 0, into, at, length);
        return true;
    }

    static void put(OpenFile file, long offset, byte[] from, int at, int length) {
        if (SLOTS.length > 0 && length <= MOST_BLOCK_BYTES) {
            SLOTS[slotOf(file, offset)] = new Entry(file, offset, java.util.Arrays.copyOfRange(from, at, at + length));
        }
    }

    private static int slotOf(OpenFile file, long offset) {
        return Math.floorMod((file.hashCode() + offset) * 0x9E3779B97F4A7C15L >>> 32, SLOTS.length);
    }
}
