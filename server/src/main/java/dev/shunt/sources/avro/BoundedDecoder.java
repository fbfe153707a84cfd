package dev.shunt.sources.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** Avro's decoder, but it allocates no more than the bytes that are left, whatever length they claim, and takes only valid UTF-8. */
record BoundedDecoder(BinaryDecoder avro) {
    BoundedDecoder(byte[] bytes, int start) {
        this(DecoderFactory.get().binaryDecoder(bytes, start, bytes.length - start, null));
    }

    byte[] readBytes() throws IOException {
        return readFixed(avro.readLong());
    }

    byte[] readFixed(long length) throws IOException {
        if (length < 0 || length > avro.remainingBytes()) {
            throw new EOFException();
        }
        var bytes = new byte[(int) length];
        avro.readFixed(bytes);
        return bytes;
    }

    String readString() throws IOException {
        byte[] bytes = readBytes();
        var text = new String(bytes, UTF_8);
        return text.indexOf('\uFFFD') < 0
                ? text
                : UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    }
}
