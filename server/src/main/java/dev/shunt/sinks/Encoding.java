package dev.shunt.sinks;

import dev.shunt.admin.RegistrySpec;
import dev.shunt.admin.SinkSpec;
import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.Field;
import dev.shunt.sources.avro.AvroWriter;
import dev.shunt.sources.avro.EnvelopeWriter;
import dev.shunt.sources.avro.Subject;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * How a sink writes its view's rows.
 *
 * @param schemas the ids of those that it has registered. It is empty for JSON
 */
record Encoding(Rows keys, Values values, String schemas) {
    /** For Avro it asks the registry. */
    static Encoding of(SinkSpec.Topic spec, List<Field> fields, List<Integer> key) {
        return spec.schemaRegistry()
                .map(registry -> ofAvro(spec, registry, fields, key))
                .orElseGet(() -> new Encoding(
                        new JsonRows(fields, key.stream().mapToInt(Integer::intValue)),
                        new Values.Bare(new JsonRows(fields, IntStream.range(0, fields.size()))),
                        ""));
    }

    private static Encoding ofAvro(SinkSpec.Topic spec, RegistrySpec registry, List<Field> fields, List<Integer> key) {
        var keyWriter = new AvroWriter(
                spec.topic(), "Key", key.stream().map(fields::get).toList());
        var keys = new AvroRows(
                new Subject(registry, spec.topic() + "-key", keyWriter),
                row -> keyWriter.write(
                        key.stream().map(lastOf(row, fields)::get).toList()));
        var rowWriter = new AvroWriter(spec.topic(), "Value", fields);
        Function<Object[], byte[]> datum = row -> rowWriter.write(lastOf(row, fields));
        String subject = spec.topic() + "-value";
        String ofKeys = " " + keys.subject().id() + " ";
        if (spec.envelope().equals(Optional.of(SourceSpec.Envelope.DEBEZIUM))) {
            var envelope = new EnvelopeWriter(registry, subject, rowWriter);
            return new Encoding(keys, new Values.Enveloped(envelope, datum), ofKeys + envelope.id());
        }
        var rows = new AvroRows(new Subject(registry, subject, rowWriter), datum);
        return new Encoding(keys, new Values.Bare(rows), ofKeys + rows.subject().id());
    }

    private static List<Object> lastOf(Object[] row, List<Field> fields) {
        return Arrays.asList(row).subList(row.length - fields.size(), row.length);
    }
}
