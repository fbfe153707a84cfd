package dev.shunt.system.dialect;

import dev.shunt.dataflow.Partitioner;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;

/** A relation's OID follows from its name, so it is the same on every node and over a swap, with nothing stored. */
public final class Oids {
    private static final int FIRST_OF_USERS = 16_384;

    private Oids() {}

    public static long of(String schema, String name) {
        byte[] key = KeyCodec.encode(List.of(schema, name));
        return (long) FIRST_OF_USERS
                + Math.floorMod(Partitioner.hash(key, key.length), Integer.MAX_VALUE - FIRST_OF_USERS);
    }

    /** SQL that gives the OID for a name as SQL writes it, or for the OID itself. A bare name is left to the search path. */
    static String ofWritten(String text) {
        if (text.matches("\\d{1,10}")) {
            return text;
        }
        List<String> parts = Piece.parse(text).stream()
                .flatMap(piece -> piece.name().stream())
                .toList();
        if (parts.isEmpty()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "invalid name syntax");
        }
        return parts.size() > 1
                ? Long.toString(of(parts.getFirst(), parts.getLast()))
                : "regclass('" + parts.getLast().replace("'", "''") + "')";
    }
}
