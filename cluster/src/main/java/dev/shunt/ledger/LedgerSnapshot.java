package dev.shunt.ledger;

import dev.shunt.codec.Codec;
import dev.shunt.codec.ContentHash;
import dev.shunt.log.LogApplier;
import dev.shunt.protocol.Interim;
import dev.shunt.topology.ClusterShape;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4BlockInputStream;
import net.jpountz.lz4.LZ4BlockOutputStream;
import net.jpountz.lz4.LZ4Factory;

/** The ledger after one entry. It never changes, so other threads can write and hash it while the log goes on. */
record LedgerSnapshot(Ledger.Saved saved) implements LogApplier.Snapshot {
    private static final int BLOCK_BYTES = 256 << 10;

    /** With so many bytes of rows that were compressed on their arrival, the rest of a snapshot is not worth compressing. */
    private static final int MANY_BYTES = 4 << 20;

    /** Takes the place of the first byte of an LZ4 stream. From feature level 6 on. */
    private static final int NOT_COMPRESSED = 0;

    static Ledger.Saved read(InputStream input) throws IOException {
        var rest = new PushbackInputStream(input);
        int first = rest.read();
        if (first == NOT_COMPRESSED) {
            return Codec.read(rest, Ledger.Saved.class);
        }
        rest.unread(first);
        return Codec.read(
                LZ4BlockInputStream.newBuilder()
                        .withDecompressor(LZ4Factory.safeInstance().safeDecompressor())
                        .withChecksum(new CRC32C())
                        .build(rest),
                Ledger.Saved.class);
    }

    /** Most of it is the rows that no checkpoint holds yet. */
    @Override
    public void writeTo(OutputStream output) throws IOException {
        if (bytesCompressedOnArrival() >= MANY_BYTES) {
            output.write(NOT_COMPRESSED);
            Codec.write(saved, output);
            return;
        }
        var compressed = new LZ4BlockOutputStream(
                output, BLOCK_BYTES, LZ4Factory.safeInstance().fastCompressor(), new CRC32C(), false);
        Codec.write(saved, compressed);
        compressed.finish();
    }

    private long bytesCompressedOnArrival() {
        int level = saved.state().shape().map(ClusterShape::featureLevel).orElse(0);
        return saved.transactions().backlog().pieces().stream()
                .map(piece -> piece.writes().changes())
                .filter(changes -> changes.isCompressedOnArrival(level))
                .mapToLong(changes -> changes.bytes().length)
                .sum();
    }

    @Override
    public long digest() {
        return ContentHash.of(saved);
    }

    /** A coordinator publishes only what its own ledger has committed. */
    @Override
    public boolean contradictsItsLog() {
        Backlog.Saved backlog = saved.transactions().backlog();
        long end = backlog.start() + backlog.pieces().size();
        return Stream.concat(Stream.of(saved.state().published()), saved.interim().map(Interim::publication).stream())
                .anyMatch(publication -> publication.point().position() > end);
    }
}
