package dev.shunt.value;

import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;

/**
 * The keys of the last few very long arrays. What a group gathers is a key of its store, and one write has that encoded some twenty times:
 * for each run that it is sought in, and by the checkpoint. Each of those reads the array anew, so it is known by a digest of its stored bytes.
 */
final class LongKeys {
    private static final int MOST_KEPT = 8;

    /** The one used last comes last. The collector takes them back before it runs short. */
    private static final SequencedMap<ByteBuffer, SoftReference<byte[]>> KEYS = new LinkedHashMap<>();

    private LongKeys() {}

    /** The caller must not change the result. */
    static byte[] of(ArrayValue array, Supplier<byte[]> encode) {
        ByteBuffer digest = ByteBuffer.wrap(digestOf(array));
        SoftReference<byte[]> kept;
        synchronized (KEYS) {
            kept = KEYS.get(digest);
        }
        byte[] known = kept == null ? null : kept.get();
        byte[] key = known == null ? encode.get() : known;
        synchronized (KEYS) {
            KEYS.putLast(digest, new SoftReference<>(key));
            if (KEYS.size() > MOST_KEPT) {
                KEYS.pollFirstEntry();
            }
        }
        return key;
    }

    private static byte[] digestOf(ArrayValue array) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            if (array.elements() instanceof PackedList packed) {
                return digest.digest(packed.bytes());
            }
            var stored = new ByteWriter();
            array.write(stored);
            digest.update(stored.array(), 0, stored.size());
            return digest.digest();
        } catch (NoSuchAlgorithmException missing) {
            throw new AssertionError("Every JDK has SHA-256", missing);
        }
    }
}
