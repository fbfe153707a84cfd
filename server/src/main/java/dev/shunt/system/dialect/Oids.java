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

    /** For a name as SQL writes it, or for the OID itself. */
    static long ofWritten(String text) {
        if (text.matches("\\d{1,10}")) {
            return Long.parseLong(text);
        }
        List<String> parts = Piece.parse(text).stream()
                .flatMap(piece -> piece.name().stream())
                .toList();
        if (parts.isEmpty()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "invalid name syntax");
        }
        String name = parts.getLast();
        return of(parts.size() > 1 ? parts.getFirst() : name.startsWith("pg_") ? "pg_catalog" : "public", name);
    }
}
