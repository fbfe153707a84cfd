package dev.shunt.memory;

/** What arrays take of the heap. G1 gives one of half a region or more whole regions to itself, so 520 KiB can take 1 MiB. */
public final class HeapSizes {
    /** As G1 chooses it: a 2,048th of the heap, rounded up to a power of two. */
    private static final long REGION_BYTES =
            Math.clamp(Long.highestOneBit(Runtime.getRuntime().maxMemory() / 1024 - 1), 1L << 20, 32L << 20);

    private static final long HEADER_BYTES = 16;
    private static final char LAST_OF_ONE_BYTE = 0xFF;

    private HeapSizes() {}

    public static long ofArray(long bytes) {
        long whole = bytes + HEADER_BYTES;
        return whole < REGION_BYTES / 2 ? bytes : Math.ceilDiv(whole, REGION_BYTES) * REGION_BYTES;
    }

    /** It reads the whole text, to learn whether a character takes one byte or two. */
    public static long ofText(String text) {
        return ofArray((text.chars().allMatch(character -> character <= LAST_OF_ONE_BYTE) ? 1L : 2L) * text.length());
    }

    /** No less than {@link #ofText}, and it reads only a very long one. */
    public static long boundOfText(String text) {
        long wide = 2L * text.length();
        return ofArray(wide) == wide ? wide : Math.max(wide, ofText(text));
    }
}
