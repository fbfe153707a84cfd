package dev.shunt.ledger;

import dev.shunt.codec.Codec;
import dev.shunt.codec.ContentHash;
import dev.shunt.log.LogApplier;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4BlockInputStream;
import net.jpountz.lz4.LZ4BlockOutputStream;
import net.jpountz.lz4.LZ4Factory;

/** The ledger after one entry. It never changes, so other threads can write and hash it while the log goes on. */
record LedgerSnapshot(Ledger.Saved saved) implements LogApplier.Snapshot {
    private static final int BLOCK_BYTES = 256 << 10;

    static Ledger.Saved read(InputStream input) throws IOException {
        return Codec.read(
                LZ4BlockInputStream.newBuilder()
                        .withDecompressor(LZ4Factory.safeInstance().safeDecompressor())
                        .withChecksum(new CRC32C())
                        .build(input),
                Ledger.Saved.class);
    }

    /** Most of it is the rows that no checkpoint holds yet. */
    @Override
    public void writeTo(OutputStream output) throws IOException {
        var compressed = new LZ4BlockOutputStream(
                output, BLOCK_BYTES, LZ4Factory.safeInstance().fastCompressor(), new CRC32C(), false);
        Codec.write(saved, compressed);
        compressed.finish();
    }

    @Override
    public long digest() {
        return ContentHash.of(saved);
    }
}
