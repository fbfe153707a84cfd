package dev.shunt.sources.avro;

import dev.shunt.admin.RegistrySpec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;

/** Puts rows that an {@link AvroWriter} has written into Debezium's envelope, of which it has {@code before}, {@code after} and {@code op}. */
public final class EnvelopeWriter {
    private final Schema row;
    private final Subject subject;

    /** It registers the envelope's schema. */
    public EnvelopeWriter(RegistrySpec registry, String name, AvroWriter rows) {
        row = rows.schema();
        List<Schema.Field> fields = List.of(
                AvroWriter.optionalField("before", row),
                AvroWriter.optionalField("after", row),
                new Schema.Field("op", Schema.create(Schema.Type.STRING)));
        subject = new Subject(registry, name, Schema.createRecord("Envelope", null, row.getNamespace(), false, fields));
    }

    public int id() {
        return subject.id();
    }

    public byte[] write(Optional<byte[]> before, Optional<byte[]> after, String operation) {
        var bytes = new ByteArrayOutputStream();
        BinaryEncoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
        try {
            for (Optional<byte[]> each : List.of(before, after)) {
                out.writeIndex(each.isPresent() ? 1 : 0);
                out.writeFixed(each.orElse(new byte[0]));
            }
            out.writeString(operation);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return subject.frame(bytes.toByteArray());
    }

    /** Empty if it has no such row, or is no envelope of this schema. */
    public Optional<byte[]> rowAfter(byte[] value) {
        if (!subject.isNamedBy(value)) {
            return Optional.empty();
        }
        BinaryDecoder in = new BoundedDecoder(value, AvroReader.HEADER_BYTES).avro();
        try {
            if (in.readIndex() == 1) {
                GenericDatumReader.skip(row, in);
            }
            if (in.readIndex() != 1) {
                return Optional.empty();
            }
            int start = value.length - in.remainingBytes();
            GenericDatumReader.skip(row, in);
            return Optional.of(Arrays.copyOfRange(value, start, value.length - in.remainingBytes()));
        } catch (IOException | RuntimeException _) {
            // Another writer's, which the sink replaces.
            return Optional.empty();
        }
    }
}
