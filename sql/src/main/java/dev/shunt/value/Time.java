package dev.shunt.value;

/** A TIME without time zone, in microseconds since midnight. 24:00 is one too. */
public record Time(long micros) implements Datum {
    @Override
    public DatumCodec codec() {
        return DatumCodec.TIME;
    }

    @Override
    public String text(Zone zone) {
        var out = new StringBuilder();
        DateTimeText.appendTime(out, micros);
        return out.toString();
    }

    @Override
    public void write(ByteWriter out) {
        out.writeVarLong(micros);
    }

    @Override
    public void writeKey(ByteWriter out) {
        KeyCodec.write(out, micros);
    }

    @Override
    public int compareWith(Datum other) {
        return Long.compare(micros, ((Time) other).micros);
    }

    @Override
    public Datum canonical() {
        return this;
    }
}
