package dev.shunt.expression.vector;

import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;

/** A constant. Its vector grows with the batches that ask for it, as a graph has thousands, and most of them see only a few rows at a time. */
final class Repeated implements VectorEvaluator {
    private static final int LEAST_ROWS = 16;

    private record Copies(Vector values, int rows) {}

    private final Object value;
    private volatile Copies kept;

    Repeated(Object value) {
        this.value = value;
    }

    @Override
    public Vector evaluate(Batch batch) {
        if (value instanceof Boolean truth) {
            return Vectors.always(truth);
        }
        Copies copies = kept;
        if (copies == null || copies.rows < batch.size()) {
            int rows = Math.max(LEAST_ROWS, Integer.highestOneBit(batch.size() - 1) << 1);
            copies = new Copies(Vector.repeating(value, rows), rows);
            kept = copies;
        }
        return copies.values;
    }
}
