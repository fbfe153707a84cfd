package dev.shunt.sources.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.sources.sink.Halt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A message of pgoutput's protocol, version 1. Transactions come whole, in the order of their commits. */
sealed interface PgOutputMessage {
    record Begin(long commitLsn, long commitMicros, long transaction) implements PgOutputMessage {}

    record Commit(long endLsn) implements PgOutputMessage {}

    /**
     * Precedes a table's first change, and the first after it was altered. If the change is to a partition and is sent as its
     * table's, one for the table comes first and then one for the partition.
     *
     * @param key the columns by which changes name a row; none if they send all of it, or the table has no identity
     */
    record Relation(long oid, List<String> columns, Set<String> key) implements PgOutputMessage {}

    record Insert(long oid, Tuple row) implements PgOutputMessage {}

    /** {@code old} comes if the key changed or is stored out of line, and always under REPLICA IDENTITY FULL. */
    record Update(long oid, Optional<Tuple> old, Tuple row) implements PgOutputMessage {}

    record Delete(long oid, Tuple old) implements PgOutputMessage {}

    record Truncate(List<Long> oids) implements PgOutputMessage {}

    /** Stands for a change that {@link ClippedMessages} has left out. The server has no such type. */
    record TooLarge(long oid, int bytes) implements PgOutputMessage {
        static final byte TYPE = '!';
    }

    /** Names a type or a transaction's origin. */
    record Aside() implements PgOutputMessage {}

    static PgOutputMessage decode(ByteBuffer input) {
        byte type = input.get();
        return switch (type) {
            case 'B' -> new Begin(input.getLong(), input.getLong(), Integer.toUnsignedLong(input.getInt()));
            case 'C' -> new Commit(skip(input, Byte.BYTES + Long.BYTES).getLong());
            case 'R' -> relation(input);
            case 'I' -> new Insert(oid(input), tuple(input));
            case 'U' -> update(input);
            case 'D' -> new Delete(oid(input), tuple(input));
            case 'T' -> truncate(input);
            case TooLarge.TYPE -> new TooLarge(oid(input), input.getInt());
            case 'Y', 'O' -> new Aside();
            default -> throw unknown("message", type);
        };
    }

    private static Relation relation(ByteBuffer input) {
        long oid = oid(input);
        var _ = string(input); // schema
        var _ = string(input); // table
        boolean full = input.get() == 'f';
        int width = input.getShort();
        var columns = new ArrayList<String>();
        var key = new HashSet<String>();
        for (int i = 0; i < width; i++) {
            boolean inKey = (input.get() & 1) != 0;
            columns.add(string(input));
            if (inKey && !full) {
                key.add(columns.getLast());
            }
            skip(input, 2 * Integer.BYTES); // type and modifier
        }
        return new Relation(oid, columns, key);
    }

    private static Update update(ByteBuffer input) {
        long oid = oid(input);
        Optional<Tuple> old = input.get(input.position()) == 'N' ? Optional.empty() : Optional.of(tuple(input));
        return new Update(oid, old, tuple(input));
    }

    private static Truncate truncate(ByteBuffer input) {
        int count = input.getInt();
        skip(input, Byte.BYTES); // options
        return new Truncate(Stream.generate(() -> oid(input)).limit(count).toList());
    }

    /** Begins at the letter that says whether it is a new row, an old one or a key. */
    private static Tuple tuple(ByteBuffer input) {
        var texts = new String[skip(input, Byte.BYTES).getShort()];
        var unchanged = new BitSet(0);
        for (int column = 0; column < texts.length; column++) {
            byte kind = input.get();
            switch (kind) {
                case 't' -> texts[column] = text(input, input.getInt());
                case 'u' -> unchanged.set(column);
                case 'n' -> {}
                default -> throw unknown("kind of value", kind);
            }
        }
        return new Tuple(texts, unchanged);
    }

    private static long oid(ByteBuffer input) {
        return Integer.toUnsignedLong(input.getInt());
    }

    private static String string(ByteBuffer input) {
        int length = 0;
        while (input.get(input.position() + length) != 0) {
            length++;
        }
        String text = text(input, length);
        skip(input, Byte.BYTES);
        return text;
    }

    private static String text(ByteBuffer input, int length) {
        var bytes = new byte[length];
        input.get(bytes);
        return new String(bytes, UTF_8);
    }

    private static ByteBuffer skip(ByteBuffer input, int bytes) {
        return input.position(input.position() + bytes);
    }

    private static Halt unknown(String what, byte letter) {
        return Halt.stopped("the server sent an unknown %s, '%c'".formatted(what, (char) letter));
    }
}
