package dev.shunt.value;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps one copy of each long constant in a process, for as long as anything uses it. A plan names a default several times,
 * and the ledger, the worker and the gateway each decode their own plans.
 */
public final class SharedValues {
    private static final Map<ByteBuffer, Copy> BY_DIGEST = new HashMap<>();
    private static final ReferenceQueue<Object> UNUSED = new ReferenceQueue<>();

    private static final class Copy extends WeakReference<Object> {
        private final ByteBuffer digest;

        Copy(Object value, ByteBuffer digest) {
            super(value, UNUSED);
            this.digest = digest;
        }
    }

    private SharedValues() {}

    /** The value, or one that is stored as the same bytes. To be equal is not enough, as 1.5 equals 1.50. */
    public static Object share(Object value) {
        return LongValues.bytesOf(value) == 0 ? value : share(value, digestOf(value));
    }

    private static synchronized Object share(Object value, ByteBuffer digest) {
        while (UNUSED.poll() instanceof Copy gone) {
            BY_DIGEST.remove(gone.digest, gone);
        }
        Copy known = BY_DIGEST.get(digest);
        Object shared = known == null ? null : known.get();
        if (shared != null) {
            return shared;
        }
        BY_DIGEST.put(digest, new Copy(value, digest));
        return value;
    }

    private static ByteBuffer digestOf(Object value) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(RowCodec.encode(new Object[] {value})));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
