package dev.shunt.value;

import java.util.HexFormat;
import java.util.regex.Pattern;

/** A UUID. Unlike Java's, it is ordered as unsigned bytes. */
public record Uuid(long high, long low) implements Datum {
    private static final String DIGITS = "\\p{XDigit}{4}(?:-?\\p{XDigit}{4}){7}";
    private static final Pattern FORM = Pattern.compile(DIGITS + "|\\{" + DIGITS + "}");

    static Uuid parse(String text) {
        if (!FORM.matcher(text).matches()) {
            throw ValueText.invalid(SqlState.INVALID_TEXT_REPRESENTATION, "uuid", text);
        }
        return read(new ByteReader(
                HexFormat.of().parseHex(text.replace("-", "").replace("{", "").replace("}", ""))));
    }

    static Uuid read(ByteReader in) {
        return new Uuid(in.readLong(), in.readLong());
    }

    @Override
    public DatumCodec codec() {
        return DatumCodec.UUID;
    }

    @Override
    public String text(Zone zone) {
        return new java.util.UUID(high, low).toString();
    }

    @Override
    public void write(ByteWriter out) {
        out.writeLong(high);
        out.writeLong(low);
    }

    @Override
    public void writeKey(ByteWriter out) {
        write(out);
    }

    @Override
    public int compareWith(Datum other) {
        var that = (Uuid) other;
        return high == that.high ? Long.compareUnsigned(low, that.low) : Long.compareUnsigned(high, that.high);
    }

    @Override
    public Datum canonical() {
        return this;
    }
}
