package dev.shunt.log;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The entry at which every voter takes a digest of its ledger. The applier never sees it. */
public final class DigestMark {
    private static final byte[] ENTRY = "take a digest".getBytes(StandardCharsets.US_ASCII);

    private DigestMark() {}

    public static byte[] entry() {
        return ENTRY.clone();
    }

    public static boolean is(byte[] entry) {
        return Arrays.equals(entry, ENTRY);
    }
}
