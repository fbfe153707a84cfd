package dev.shunt.value.vector;

import dev.shunt.value.ByteReader;
import dev.shunt.value.LongForm;
import dev.shunt.value.Numerics;
import dev.shunt.value.RowCodec;
import java.util.Arrays;

/**
 * Collects values as longs for as long as they share a form, or are numerics that one scale can hold, and from then on in a
 * dictionary. If the first text comes as bytes, it keeps the short ones after it so too.
 */
public final class VectorBuilder {
    private final int capacity;
    private final boolean amounts;
    private int size;

    /** Null until the first value that is not NULL, and once there is a dictionary. */
    private LongForm form;

    private long[] longs;
    private boolean[] nulls;

    /** Null until two numerics differ in scale. */
    private byte[] scales;

    /** Null unless the first value was a text in bytes, and once there is a dictionary. */
    private Utf8Builder texts;

    private Dictionary dictionary;
    private int[] codes;

    public VectorBuilder(int capacity) {
        this(capacity, false);
    }

    private VectorBuilder(int capacity, boolean amounts) {
        this.capacity = capacity;
        this.amounts = amounts;
    }

    /** For integers and numerics of which only the value counts. Given 2 and 0.5, it builds 2.0 and 0.5. */
    public static VectorBuilder ofAmounts(int capacity) {
        return new VectorBuilder(capacity, true);
    }

    public void add(Object value) {
        LongForm its = codes == null ? LongForm.of(value) : null;
        if (value == null) {
            addNulls(1);
        } else if (texts != null && value instanceof String text && texts.trySet(size, text)) {
            size++;
        } else if (its == null || !tryAdd(its, its.toLong(value))) {
            int code = dictionary().codeOf(value);
            codes[size++] = code;
        }
    }

    public void add(LongForm its, long bits) {
        if (its == form && scales == null) {
            longs[size++] = bits;
        } else if (codes != null || !tryAdd(its, bits)) {
            int code = dictionary().codeOf(its.toValue(bits));
            codes[size++] = code;
        }
    }

    public void addNulls(int count) {
        if (codes != null) {
            Arrays.fill(codes, size, size + count, dictionary.codeOf(null));
        } else if (texts == null) {
            Arrays.fill(nulls(), size, size + count, true);
        }
        size += count;
    }

    public void add(Vector vector, int row) {
        if (vector instanceof Vector.Longs other && !other.isNull(row)) {
            add(other.form(), other.values()[row]);
        } else if (vector instanceof Vector.Decimals other && !other.isNull(row)) {
            add(LongForm.numeric(other.scales()[row]), other.digits(row));
        } else if (!(vector instanceof Utf8Vector other && tryAddUtf8(other.bytes(), other.spans()[row]))) {
            add(vector.get(row));
        }
    }

    /** Adds a text or NULL without decoding it, if those so far allow that. */
    boolean tryAddUtf8(byte[] bytes, long span) {
        boolean added = hasOrTakesUtf8() && texts.trySet(size, bytes, span);
        size += added ? 1 : 0;
        return added;
    }

    private boolean tryAddUtf8(Utf8Vector vector, int[] rows, int from, int until) {
        boolean added = rows == null
                && hasOrTakesUtf8()
                && texts.trySetAll(size, (Utf8Vector) Vectors.slice(vector, from, until));
        size += added ? until - from : 0;
        return added;
    }

    /**
     * Takes the bytes of the next {@code rows} texts, which lie between two places, and moves their spans to its own. The caller then puts
     * those into {@link #spans}.
     */
    boolean tryTakeUtf8(int rows, byte[] source, int from, int until, long[] spans) {
        return hasOrTakesUtf8() && texts.tryTake(size + rows, source, from, until, spans);
    }

    /** The same for texts that each lack a prefix. */
    boolean tryJoinUtf8(int rows, byte[] source, long prefix, long[] spans) {
        return hasOrTakesUtf8() && texts.tryJoin(size + rows, source, prefix, spans);
    }

    long[] spans() {
        return texts.spans;
    }

    /** Tells of a vector that will be added. If its texts are bytes, any strings before them are encoded, which costs less than the reverse. */
    public void expect(Vector vector) {
        if (vector instanceof Utf8Vector) {
            var _ = hasOrTakesUtf8();
        }
    }

    private boolean hasOrTakesUtf8() {
        if (texts == null && form == null && codes == null) {
            texts = new Utf8Builder(capacity);
        }
        return texts != null;
    }

    boolean hasUtf8() {
        return texts != null;
    }

    /** Adds the values of the rows from one up to another. */
    public void add(Vector vector, int from, int until) {
        add(vector, null, from, until);
    }

    /** Adds the values of {@code rows[from]} up to {@code rows[until]}. Null stands for all rows in their order. */
    public void add(Vector vector, int[] rows, int from, int until) {
        if (from == until) {
            return;
        }
        if (vector instanceof Vector.Longs other && takesLongs(other.form())) {
            copyLongs(other, rows, from, until);
        } else if (vector instanceof Vector.Decimals other && amounts) {
            add(other.values(), rows, from, until);
        } else if (vector instanceof Vector.Coded other
                && other.dictionary().length == 1
                && other.dictionary()[0] == null) {
            addNulls(until - from);
        } else if (texts != null
                && rows == null
                && vector instanceof Vector.Coded other
                && other.dictionary().length <= 4L * (until - from)
                && texts.trySetAll(size, other, from, until)) {
            size += until - from;
        } else if (!(vector instanceof Utf8Vector other
                ? tryAddUtf8(other, rows, from, until)
                : tryAddDecimals(vector, rows, from, until))) {
            addEach(vector, rows, from, until);
        }
    }

    /** For numerics whose scales differ from each other's, or from those so far. */
    private boolean tryAddDecimals(Vector vector, int[] rows, int from, int until) {
        Vector.Longs numbers = Vectors.longsOf(vector);
        if (numbers == null || !(hasOrTakesForm(numbers.form()) || tryShareScale(numbers.form()))) {
            return false;
        }
        int first = size;
        copyLongs(numbers, rows, from, until);
        if (!tryRescale(first, form.scale() - numbers.form().scale())) {
            size = first;
            return false;
        }
        if (vector instanceof Vector.Decimals decimals) {
            startScales();
            for (int index = from; index < until; index++) {
                scales[first + index - from] = decimals.scales()[rows == null ? index : rows[index]];
            }
        } else if (scales != null) {
            Arrays.fill(scales, first, size, (byte) numbers.form().scale());
        }
        return true;
    }

    private void addEach(Vector vector, int[] rows, int from, int until) {
        for (int index = from; index < until; index++) {
            int row = rows == null ? index : rows[index];
            if (vector instanceof Vector.Coded coded && needsDictionary(coded.get(row))) {
                dictionary().add(coded, rows, index, until, codes, size);
                size += until - index;
                return;
            }
            add(vector, row);
        }
    }

    private void copyLongs(Vector.Longs source, int[] rows, int from, int until) {
        int shift = size - from;
        long[] values = source.values();
        if (rows == null) {
            System.arraycopy(values, from, longs, size, until - from);
        } else {
            for (int index = from; index < until; index++) {
                longs[shift + index] = values[rows[index]];
            }
        }
        if (source.nulls() != null) {
            boolean[] flags = nulls();
            for (int index = from; index < until; index++) {
                flags[shift + index] = source.nulls()[rows == null ? index : rows[index]];
            }
        }
        size += until - from;
    }

    /** Adds the next value that {@link RowCodec} wrote. */
    public void read(ByteReader in) {
        LongForm its = RowCodec.nextForm(in);
        if (its != null) {
            add(its, RowCodec.readLong(in));
            return;
        }
        int start = in.position();
        int text = RowCodec.startOfUtf8(in.array(), start);
        if (text < 0) {
            add(RowCodec.read(in));
            return;
        }
        RowCodec.skip(in);
        if (!tryAddUtf8(in.array(), Utf8Vector.span(text, in.position() - text))) {
            add(RowCodec.read(in.array(), start));
        }
    }

    private boolean hasOrTakesForm(LongForm its) {
        if (form == null && codes == null && texts == null) {
            form = its;
            longs = new long[capacity];
        }
        return form == its;
    }

    /** Fails, and changes no value, if longs cannot hold this one beside the others. */
    private boolean tryAdd(LongForm its, long bits) {
        if (!hasOrTakesForm(its) && !tryShareScale(its)) {
            return false;
        }
        longs[size++] = bits;
        if (!tryRescale(size - 1, form.scale() - its.scale())) {
            size--;
            return false;
        }
        if (scales != null) {
            scales[size - 1] = (byte) its.scale();
        }
        return true;
    }

    /** Brings the values so far to a scale that is at least that of another form. */
    private boolean tryShareScale(LongForm its) {
        if (form == null || !isDecimal(its) || !isDecimal(form) || !tryRescale(0, its.scale() - form.scale())) {
            return false;
        }
        if (!amounts) {
            startScales();
        }
        form = its.number() > form.number() ? its : form;
        return true;
    }

    private boolean isDecimal(LongForm its) {
        return its.kind() == LongForm.Kind.NUMERIC || (amounts && its == LongForm.INTEGER);
    }

    /** Gives the values from one row on more decimals. It changes none unless all fit. */
    private boolean tryRescale(int first, int more) {
        if (more <= 0) {
            return true;
        }
        long factor = more < Numerics.COMPACT_DIGITS ? Numerics.powerOfTen(more) : 0;
        long limit = factor == 0 ? 0 : Long.MAX_VALUE / factor;
        for (int row = first; row < size; row++) {
            if ((longs[row] > limit || longs[row] < -limit) && (nulls == null || !nulls[row])) {
                return false;
            }
        }
        for (int row = first; row < size; row++) {
            longs[row] *= factor;
        }
        return true;
    }

    private void startScales() {
        if (scales == null) {
            scales = new byte[capacity];
            Arrays.fill(scales, (byte) form.scale());
        }
    }

    /** Whether longs of a form may be put straight into {@link #longs}. */
    boolean takesLongs(LongForm its) {
        return hasOrTakesForm(its) && scales == null;
    }

    boolean needsDictionary(Object value) {
        return codes != null || (value instanceof String ? texts == null : value != null && LongForm.of(value) == null);
    }

    /** Counts some more rows, which the caller puts into the arrays, and returns the first of them. */
    int advance(int count) {
        size += count;
        return size - count;
    }

    long[] longs() {
        return longs;
    }

    boolean[] nulls() {
        nulls = nulls == null ? new boolean[capacity] : nulls;
        return nulls;
    }

    /** Once there is a {@link #dictionary}. */
    int[] codes() {
        return codes;
    }

    /** Starts one, if there is none yet. */
    Dictionary dictionary() {
        if (dictionary == null) {
            Vector sofar = size == 0 ? null : build();
            form = null;
            texts = null;
            dictionary = new Dictionary();
            codes = new int[capacity];
            for (int row = 0; row < size; row++) {
                codes[row] = dictionary.codeOf(sofar.get(row));
            }
        }
        return dictionary;
    }

    public Vector build() {
        if (codes != null) {
            return new Vector.Coded(dictionary.values(), codes);
        }
        if (form == null) {
            return texts == null ? Vectors.nulls(size) : texts.build();
        }
        var values = new Vector.Longs(form, longs, hasNull() ? nulls : null);
        return scales == null ? values : new Vector.Decimals(values, scales);
    }

    private boolean hasNull() {
        for (int row = 0; nulls != null && row < size; row++) {
            if (nulls[row]) {
                return true;
            }
        }
        return false;
    }
}
