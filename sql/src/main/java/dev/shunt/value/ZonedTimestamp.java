package dev.shunt.value;

/** A TIMESTAMPTZ: an instant, in microseconds since 1970-01-01 UTC. It is shown in a zone, but holds none. */
public record ZonedTimestamp(long micros) implements Datum {
    @Override
    public DatumCodec codec() {
        return DatumCodec.ZONED_TIMESTAMP;
    }

    @Override
    public String text(Zone zone) {
        return DateTimeText.format(this, zone);
    }

    @Override
    public void write(ByteWriter out) {
        out.writeLong(micros);
    }

    @Override
    public void writeKey(ByteWriter out) {
        KeyCodec.write(out, micros);
    }

    @Override
    public int compareWith(Datum other) {
        return Long.compare(micros, ((ZonedTimestamp) other).micros);
    }

    @Override
    public Datum canonical() {
        return this;
    }
}
