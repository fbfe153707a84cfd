package dev.shunt.sinks;

import dev.shunt.sources.avro.Subject;
import java.util.function.Function;

/** Writes some columns of a view's rows as a registered record of Avro. */
record AvroRows(Subject subject, Function<Object[], byte[]> datum) implements Rows {
    @Override
    public byte[] of(Object[] row) {
        return subject.frame(datum.apply(row));
    }

    @Override
    public boolean keepsValuesApart() {
        return true;
    }

    @Override
    public boolean mayHaveWritten(byte[] bytes) {
        return subject.isNamedBy(bytes);
    }

    @Override
    public String show(byte[] bytes) {
        return subject.show(bytes);
    }
}
