package dev.shunt.system.dialect;

import dev.shunt.dataflow.Partitioner;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A relation's OID follows from its name, so it is the same on every node and over a swap, with nothing stored. */
public final class Oids {
    private static final int FIRST_OF_USERS = 16_384;

    public static final long RELATIONS = 1259;
    public static final long SCHEMAS = 2615;

    /** PostgreSQL's own, for the catalogs that {@code pg_depend} and {@code pg_description} refer to, and for the schema public. */
    private static final Map<List<String>, Long> FIXED = Map.of(
            List.of("pg_catalog", "pg_class"), RELATIONS,
            List.of("pg_catalog", "pg_namespace"), SCHEMAS,
            List.of("pg_catalog", "pg_constraint"), 2606L,
            List.of("pg_catalog", "pg_extension"), 3079L,
            List.of("public", ""), 2200L);

    private static final Pattern COLUMN = Pattern.compile("[a-z]*(oid|relid|typid|namespace)");

    private Oids() {}

    /** Whether it is named as the catalogs name their columns of OIDs. */
    static boolean isColumn(Piece name) {
        return name.name().filter(COLUMN.asMatchPredicate()).isPresent();
    }

    public static long ofSchema(String schema) {
        return of(schema, "");
    }

    public static long of(String schema, String name) {
        Long fixed = FIXED.get(List.of(schema, name));
        if (fixed != null) {
            return fixed;
        }
        byte[] key = KeyCodec.encode(List.of(schema, name));
        return (long) FIRST_OF_USERS
                + Math.floorMod(Partitioner.hash(key, key.length), Integer.MAX_VALUE - FIRST_OF_USERS);
    }

    /** The OIDs of an array's literal of types' names, as another. */
    static String ofTypes(String literal) {
        return ((ArrayValue) ValueText.parse(literal, Type.TEXT.array()))
                .elements().stream()
                        .map(name -> name == null ? "NULL" : ofType((String) name))
                        .collect(Collectors.joining(",", "'{", "}'::bigint[]"));
    }

    static String ofType(String name) {
        return Type.Kind.named(name.replaceFirst("^pg_catalog\\.", "").toLowerCase(Locale.ROOT))
                .map(kind -> Integer.toString(kind.descriptor().oid()))
                .orElse(name.matches("\\d{1,10}") ? name : "0");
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
