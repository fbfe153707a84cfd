package dev.shunt.storage.disk;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A key on disk is its layer's number, then the key. Layer 0 holds only the manifest. */
final class DiskKeys {
    static final int PREFIX_BYTES = Integer.BYTES;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private DiskKeys() {}

    static byte[] manifest() {
        return start(0);
    }

    static byte[] start(int layer) {
        return blank(layer, 0);
    }

    static byte[] of(int layer, byte[] key) {
        byte[] diskKey = blank(layer, key.length);
        System.arraycopy(key, 0, diskKey, PREFIX_BYTES, key.length);
        return diskKey;
    }

    /** The prefix, and room for a key. */
    static byte[] blank(int layer, int keyLength) {
        byte[] diskKey = new byte[PREFIX_BYTES + keyLength];
        INT.set(diskKey, 0, layer);
        return diskKey;
    }

    static int layerOf(byte[] diskKey) {
        return (int) INT.get(diskKey, 0);
    }
}
