package dev.shunt.subscription;

import dev.shunt.algebra.Field;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Some rows of one position that a node's subscribers all get. They are also encoded once, for all who want them in the same form. */
public final class SharedRows {
    /** Clients choose the forms, so they must not be able to have any number kept. */
    private static final int MOST_FORMS = 4;

    private final List<Field> fields;
    private final List<Object[]> rows;
    private final Map<Object, byte[]> encoded = new ConcurrentHashMap<>();

    SharedRows(List<Field> fields, List<Object[]> rows) {
        this.fields = fields;
        this.rows = rows;
    }

    /** Those of the view. */
    List<Field> fields() {
        return fields;
    }

    public List<Object[]> rows() {
        return rows;
    }

    /** The bookmark after the last. */
    String end() {
        return (String) rows.getLast()[Subscription.POSITION];
    }

    /** Encoders that are given equal forms must give equal bytes. */
    public byte[] encodedAs(Object form, Function<List<Object[]>, byte[]> encoder) {
        return encoded.size() < MOST_FORMS || encoded.containsKey(form)
                ? encoded.computeIfAbsent(form, _ -> encoder.apply(rows))
                : encoder.apply(rows);
    }
}
