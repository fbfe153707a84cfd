package dev.shunt.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/**
 * Takes values of one type from the bytes of their text to their encodings, one after another and with no object for each. It
 * knows only the plain forms that bulk loads send, and leaves all others, and all errors, to {@link ValueText#parse}.
 */
public final class PlainValue {
    private final Type type;
    private final Span text = new Span();

    private LongForm form;

    private long bits;

    public PlainValue(Type type) {
        this.type = type;
    }

    /** False if the text is not plain. Otherwise its bytes must stay as they are until it has been written. */
    public boolean tryRead(byte[] bytes, int start, int end) {
        text.moveTo(bytes, start, end);
        return switch (type.kind()) {
            case BIGINT -> take(LongForm.INTEGER, NumberText.plainDigits(text, -1));
            case INT -> take(LongForm.INTEGER, NumberText.plainDigits(text, -1)) && bits == (int) bits;
            case SMALLINT -> take(LongForm.INTEGER, NumberText.plainDigits(text, -1)) && bits == (short) bits;
            case NUMERIC -> readNumeric();
            case TEXT, VARCHAR -> (isUnconstrained() || text.length <= type.precision()) && text.isAscii();
            case BOOLEAN -> readBoolean();
            case DATE -> take(LongForm.DATE, DateTimeText.plainDate(text));
            case TIMESTAMP -> isUnconstrained() && take(LongForm.TIMESTAMP, DateTimeText.plainTimestamp(text));
            default -> false;
        };
    }

    /** That of the last value. Null for a text. */
    public LongForm form() {
        return form;
    }

    public long bits() {
        return bits;
    }

    /** As {@link RowCodec#write(ByteWriter, Object)}. */
    public void write(ByteWriter out) {
        if (form == null) {
            RowCodec.writeTextLength(out, text.length);
            out.writeBytes(text.bytes, text.start, text.length);
        } else {
            RowCodec.write(out, form, bits);
        }
    }

    /** As {@link KeyCodec#write(ByteWriter, Object)}. */
    public void writeKey(ByteWriter out) {
        if (form == null) {
            KeyCodec.write(out, text.toString());
        } else {
            KeyCodec.write(out, form, bits);
        }
    }

    private boolean readBoolean() {
        boolean truth = text.is("t") || text.is("true");
        return (truth || text.is("f") || text.is("false")) && take(LongForm.BOOLEAN, truth ? 1 : 0);
    }

    /** One that would have to be rounded is not plain. */
    private boolean readNumeric() {
        int point = text.lastIndexOf('.');
        long digits = NumberText.plainDigits(text, point);
        int decimals = point < 0 ? 0 : text.length - point - 1;
        if (isUnconstrained() || digits == NumberText.NOT_PLAIN) {
            return take(LongForm.numeric(decimals), digits);
        }
        int zeros = type.scale() - decimals;
        int mostDigits = Math.min(type.precision(), Numerics.COMPACT_DIGITS) - zeros;
        return zeros >= 0
                && mostDigits >= 0
                && type.scale() < LongForm.SCALES
                && Math.abs(digits) < Numerics.powerOfTen(mostDigits)
                && take(LongForm.numeric(type.scale()), digits * Numerics.powerOfTen(zeros));
    }

    private boolean take(LongForm itsForm, long itsBits) {
        form = itsForm;
        bits = itsBits;
        return itsBits != NumberText.NOT_PLAIN;
    }

    private boolean isUnconstrained() {
        return type.precision() == Type.UNCONSTRAINED;
    }

    /** Some bytes, as one character each. */
    private static final class Span implements CharSequence {
        private byte[] bytes;
        private int start;
        private int length;

        void moveTo(byte[] array, int from, int until) {
            bytes = array;
            start = from;
            length = until - from;
        }

        /** The zero character does not count, as no text may hold it. */
        boolean isAscii() {
            for (int at = start; at < start + length; at++) {
                if (bytes[at] <= 0) {
                    return false;
                }
            }
            return true;
        }

        boolean is(String word) {
            return length == word.length() && word.contentEquals(this);
        }

        int lastIndexOf(char wanted) {
            int index = length - 1;
            while (index >= 0 && charAt(index) != wanted) {
                index--;
            }
            return index;
        }

        @Override
        public int length() {
            return length;
        }

        @Override
        public char charAt(int index) {
            return (char) (bytes[start + index] & 0xFF);
        }

        @Override
        public CharSequence subSequence(int from, int until) {
            return toString().substring(from, until);
        }

        @Override
        public String toString() {
            return new String(bytes, start, length, ISO_8859_1);
        }
    }
}
