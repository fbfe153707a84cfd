package dev.shunt.value;

import java.nio.charset.StandardCharsets;

/** A CHAR(n), with the spaces that fill it up. They are shown, but play no part in comparisons. */
public record PaddedText(String padded) implements Datum {
    /** The text must be no longer than the type allows. */
    public static PaddedText of(String text, Type type) {
        Supervision.reserveText(type.precision());
        return new PaddedText(text + " ".repeat(Math.max(0, type.precision() - text.codePointCount(0, text.length()))));
    }

    static PaddedText read(ByteReader in) {
        return new PaddedText(in.readUtf8(in.remaining()));
    }

    public String trimmed() {
        int end = padded.length();
        while (end > 0 && padded.charAt(end - 1) == ' ') {
            end--;
        }
        return padded.substring(0, end);
    }

    @Override
    public DatumCodec codec() {
        return DatumCodec.PADDED_TEXT;
    }

    @Override
    public String text(Zone zone) {
        return padded;
    }

    @Override
    public void write(ByteWriter out) {
        out.writeBytes(padded.getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public void writeKey(ByteWriter out) {
        out.writeBytes(trimmed().getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public int compareWith(Datum other) {
        return Values.compare(trimmed(), ((PaddedText) other).trimmed());
    }

    @Override
    public Datum canonical() {
        return new PaddedText(trimmed());
    }
}
