package dev.shunt.value.vector;

import dev.shunt.value.ByteReader;
import dev.shunt.value.LongForm;
import dev.shunt.value.RowCodec;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Collects values as longs for as long as they share a form, and from then on in a dictionary of distinct ones. */
public final class VectorBuilder {
    private final long[] longs;
    private boolean[] nulls;
    /** Null until the first value that is not NULL, and once there is a dictionary. */
    private LongForm form;

    private List<Object> dictionary;
    private Object2IntOpenHashMap<Object> codeByValue;
    private int[] codes;
    private int size;

    public VectorBuilder(int capacity) {
        longs = new long[capacity];
    }

    public void add(Object value) {
        if (codes != null) {
            codes[size++] = codeOf(value);
        } else if (value == null) {
            nulls = nulls == null ? new boolean[longs.length] : nulls;
            nulls[size++] = true;
        } else {
            LongForm its = LongForm.of(value);
            if (its != null && (its == form || form == null)) {
                form = its;
                longs[size++] = its.toLong(value);
            } else {
                startDictionary();
                add(value);
            }
        }
    }

    public void add(LongForm its, long bits) {
        if (its == form) {
            longs[size++] = bits;
        } else {
            add(its.toValue(bits));
        }
    }

    public void add(Vector vector, int row) {
        if (vector instanceof Vector.Longs other && !other.isNull(row)) {
            add(other.form(), other.values()[row]);
        } else {
            add(vector.get(row));
        }
    }

    /** Adds the values of the rows from one up to another. */
    public void add(Vector vector, int from, int until) {
        if (vector instanceof Vector.Longs other && other.form() == form && other.nulls() == null) {
            System.arraycopy(other.values(), from, longs, size, until - from);
            size += until - from;
        } else {
            for (int row = from; row < until; row++) {
                add(vector, row);
            }
        }
    }

    /** Adds the next value that {@link RowCodec} wrote. */
    public void read(ByteReader in) {
        LongForm its = RowCodec.nextForm(in);
        if (its == null) {
            add(RowCodec.read(in));
        } else {
            add(its, RowCodec.readLong(in));
        }
    }

    private void startDictionary() {
        Vector sofar = build();
        form = null;
        dictionary = new ArrayList<>();
        codeByValue = new Object2IntOpenHashMap<>();
        codeByValue.defaultReturnValue(-1);
        codes = new int[longs.length];
        for (int row = 0; row < size; row++) {
            codes[row] = codeOf(sofar.get(row));
        }
    }

    private int codeOf(Object value) {
        int code = codeByValue.getInt(value);
        if (code < 0) {
            code = dictionary.size();
            codeByValue.put(value, code);
            dictionary.add(value);
        }
        return code;
    }

    public Vector build() {
        if (codes != null) {
            return new Vector.Coded(dictionary.toArray(), codes);
        }
        return form == null ? new Vector.Coded(new Object[1], new int[size]) : new Vector.Longs(form, longs, nulls);
    }
}
