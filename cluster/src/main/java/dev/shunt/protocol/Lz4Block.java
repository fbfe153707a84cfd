package dev.shunt.protocol;

import java.util.Optional;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/** Bytes that a quick method has compressed, for those whose writer waits. */
public record Lz4Block(int plainLength, byte[] bytes) {
    /** Text such as random digits is the slowest to compress, and gains nothing. So much of a long array shows that. */
    private static final int SAMPLE_BYTES = 4 << 10;

    private static final int MOST_EXPANSION = 255;

    /** Empty unless it saves an eighth. */
    public static Optional<Lz4Block> of(byte[] plain) {
        LZ4Compressor compressor = LZ4Factory.safeInstance().fastCompressor();
        if (plain.length >= 4 * SAMPLE_BYTES
                && compressor.compress(plain, plain.length / 2, SAMPLE_BYTES).length
                        >= SAMPLE_BYTES - SAMPLE_BYTES / 32) {
            return Optional.empty();
        }
        return Optional.of(new Lz4Block(plain.length, compressor.compress(plain)))
                .filter(block -> block.bytes.length < plain.length - plain.length / 8);
    }

    public byte[] plain() {
        if (plainLength < 0 || plainLength > (long) MOST_EXPANSION * bytes.length) {
            throw new IllegalArgumentException(bytes.length + " compressed bytes cannot hold " + plainLength);
        }
        var plain = new byte[plainLength];
        if (LZ4Factory.safeInstance().safeDecompressor().decompress(bytes, plain) != plainLength) {
            throw new IllegalArgumentException("the compressed bytes hold fewer than " + plainLength);
        }
        return plain;
    }
}
