package dev.shunt.subscription;

import dev.shunt.algebra.Field;
import dev.shunt.query.operator.MemoryAllowance;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Some rows of one position that a node's subscribers all get. They are also encoded once, for all who want them in the same form.
 * They count as memory of queries until all who hold them have closed them, and a client that reads nothing can hold them for long. */
public final class SharedRows implements AutoCloseable {
    private static final MemoryAllowance MEMORY = MemoryAllowance.OF_PROCESS;
    private static final String PURPOSE = "the changes that subscribers share";

    /** Clients choose the forms, so they must not be able to have any number kept. */
    private static final int MOST_FORMS = 4;

    private final List<Field> fields;
    private final List<Object[]> rows;
    private final Map<Object, byte[]> encoded = new ConcurrentHashMap<>();
    private final AtomicInteger holders = new AtomicInteger(1);
    private final AtomicLong takenBytes = new AtomicLong();
    private final AtomicBoolean isEncoded = new AtomicBoolean();

    /** Its maker holds it. Throws if there is no room for rows of that size. */
    SharedRows(List<Field> fields, List<Object[]> rows, long bytes) {
        take(roomFor(bytes));
        this.fields = fields;
        this.rows = rows;
    }

    /** It includes their first encoding, so that no subscriber is refused that. */
    static long roomFor(long bytes) {
        return 2 * bytes;
    }

    private void take(long bytes) {
        MEMORY.take(bytes, PURPOSE);
        takenBytes.addAndGet(bytes);
    }

    /** False if the last holder has just closed them. */
    boolean hold() {
        return holders.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    @Override
    public void close() {
        if (holders.decrementAndGet() == 0) {
            MEMORY.giveBack(takenBytes.get());
        }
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
                ? encoded.computeIfAbsent(form, _ -> encode(encoder))
                : encode(encoder);
    }

    private byte[] encode(Function<List<Object[]>, byte[]> encoder) {
        byte[] bytes = encoder.apply(rows);
        if (isEncoded.getAndSet(true)) {
            take(bytes.length);
        }
        return bytes;
    }
}
