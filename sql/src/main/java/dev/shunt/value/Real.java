package dev.shunt.value;

/** A REAL. */
public record Real(float value) implements Datum {
    /** Fails if the number is too large, or so small that it would become zero. */
    public static Real of(double wide) {
        float narrow = (float) wide;
        if ((Float.isInfinite(narrow) && !Double.isInfinite(wide)) || (narrow == 0 && wide != 0)) {
            throw new SqlException(
                    SqlState.NUMERIC_OUT_OF_RANGE, "value out of range: " + (narrow == 0 ? "underflow" : "overflow"));
        }
        return new Real(narrow);
    }

    @Override
    public DatumCodec codec() {
        return DatumCodec.REAL;
    }

    @Override
    public String text(Zone zone) {
        return NumberText.format(value);
    }

    @Override
    public void write(ByteWriter out) {
        out.writeInt(Float.floatToIntBits(value));
    }

    @Override
    public void writeKey(ByteWriter out) {
        KeyCodec.write(out, (double) value);
    }

    @Override
    public int compareWith(Datum other) {
        return Values.compare((double) value, (double) ((Real) other).value);
    }
}
