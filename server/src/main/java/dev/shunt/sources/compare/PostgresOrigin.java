package dev.shunt.sources.compare;

import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.postgres.Connections;
import dev.shunt.sources.sink.Halt;
import dev.shunt.value.Type.Kind;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import org.postgresql.PGProperty;

final class PostgresOrigin extends OriginServer {
    /** A cast would drop the padding of a CHAR. */
    private static final Form PRINTED = new Form("CASE WHEN num_nulls(%1$s) = 0 THEN concat(%1$s) END");

    private static final Form BASE64 =
            new Form("replace(encode(%1$s, 'base64'), chr(10), '')").foundBy("decode(?, 'base64')");

    private static final Form EACH_IN_BASE64 = new Form("CASE WHEN num_nulls(%1$s) = 0 THEN ARRAY(SELECT "
                    + BASE64.text().formatted("e") + " FROM unnest(%1$s) e)::text END")
            .loosely(Likeness.EQUAL);

    private static final Set<String> UNSENT_IN_ARRAYS =
            Set.of("money", "name", "interval", "bit", "bit varying", "xml", "point", "hstore");

    /** The types whose arrays are the same in Debezium's JSON as in the server's. */
    private static final Set<String> PLAIN_IN_JSON = Set.of(
            "smallint",
            "integer",
            "bigint",
            "real",
            "double precision",
            "boolean",
            "text",
            "character varying",
            "enum",
            "uuid");

    PostgresOrigin(SourceSpec.Login login) {
        super(login);
    }

    @Override
    Connection connect(SourceSpec.Login login) throws SQLException {
        var properties = new Properties();
        PGProperty.STRING_TYPE.set(properties, "unspecified");
        PGProperty.TARGET_SERVER_TYPE.set(properties, "preferPrimary");
        Connection connection = Connections.open(login, properties, TIMEOUT_SECONDS);
        try (Statement statement = connection.createStatement();
                ResultSet isStandby =
                        statement.executeQuery("SELECT pg_is_in_recovery(), set_config('lock_timeout', '1s', false)")) {
            if (isStandby.next() && isStandby.getBoolean(1)) {
                // It may be about to be promoted.
                throw Halt.retrying(login.url()
                        + " is a standby, which may be behind the connector; name the primary as its origin");
            }
        } catch (SQLException | Halt e) {
            connection.close();
            throw e;
        }
        return connection;
    }

    /** The heartbeat's query judges the publication. */
    @Override
    Optional<String> lossySetting() {
        return Optional.empty();
    }

    @Override
    Optional<String> objectionTo(Column column) {
        return Optional.empty();
    }

    @Override
    void requirePrivileges() {}

    @Override
    LogEnd endOfLog() throws SQLException {
        return new LogEnd(
                List.of("0:"
                        + query("SELECT pg_current_wal_insert_lsn() - '0/0'").getFirst()[0]),
                Optional.empty());
    }

    @Override
    String primaryKeyQuery() {
        return """
                SELECT attname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                JOIN pg_constraint ON conrelid = c.oid AND contype = 'p' JOIN pg_attribute ON attrelid = c.oid AND attnum = ANY (conkey)
                WHERE nspname = ? AND relname = ? ORDER BY array_position(conkey, attnum)""";
    }

    @Override
    String columnsQuery() {
        return """
                SELECT nspname, relname, attname,
                    (WITH RECURSIVE under (type, modifier, brackets, depth) AS (SELECT atttypid, atttypmod, '', 0 UNION ALL
                        SELECT CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, greatest(modifier, typtypmod),
                            brackets || CASE typtype WHEN 'd' THEN '' ELSE '[]' END, depth + 1
                        FROM under JOIN pg_type t ON t.oid = type WHERE typtype = 'd' OR typcategory = 'A')
                    SELECT CASE WHEN typtype = 'e' THEN 'enum'
                        WHEN format_type(type, modifier) IN ('bit(1)', 'bit varying(1)', 'character(32)') THEN format_type(type, modifier)
                        WHEN typtype = 'b' THEN regexp_replace(format_type(type, NULL), '.*[.]', '')
                        ELSE format_type(type, NULL) END || brackets
                    FROM under JOIN pg_type t ON t.oid = type ORDER BY depth DESC LIMIT 1),
                    (SELECT array_position(indkey::int2[], attnum) FROM pg_index WHERE indrelid = c.oid AND indisunique
                        ORDER BY indisprimary DESC, indisreplident DESC, indexrelid LIMIT 1)
                FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
                WHERE relkind IN ('r', 'p') AND nspname || '.' || relname LIKE ?""";
    }

    @Override
    Optional<Form> formOf(String type, Kind here, BytesAs bytes) {
        if (type.endsWith("[]")) {
            return formOfArray(type.substring(0, type.length() - "[]".length()), here, bytes);
        }
        boolean isText = here == Kind.TEXT;
        return switch (type) {
            // A UUID has no room there for its dashes.
            case "character(32)" ->
                Optional.of(here == Kind.UUID ? PRINTED.foundBy("replace(?, '-', '')::bpchar") : PRINTED);
            // Its value here may be printed as 1.00, or as t.
            case "smallint", "integer", "bigint", "oid" ->
                Optional.of(PRINTED.foundBy(
                        here == Kind.BOOLEAN ? "?::boolean::int" : here.number() ? "?::numeric::bigint" : "?"));
            case "text",
                    "character",
                    "character varying",
                    "json",
                    "jsonb",
                    "enum",
                    "uuid",
                    "inet",
                    "cidr",
                    "macaddr",
                    "macaddr8",
                    "citext",
                    "ltree",
                    "xml",
                    "tsvector",
                    "\"char\"",
                    "int4range",
                    "int8range",
                    "numrange",
                    "daterange",
                    "tsrange" -> Optional.of(PRINTED);
            case "tstzrange" -> PRINTED.loosely(Likeness.AS_RANGES_OF_MOMENTS).when(isText);
            case "boolean" -> PRINTED.spelling(Kind.BOOLEAN, here);
            case "numeric" -> new Form("trim_scale(%1$s)::text").spelling(Kind.NUMERIC, here);
            case "money" ->
                new Form("trim_scale(%1$s::numeric)::text")
                        .foundBy("?::numeric::money")
                        .spelling(Kind.NUMERIC, here);
            case "real" -> PRINTED.spelling(Kind.REAL, here);
            case "double precision" -> PRINTED.spelling(Kind.DOUBLE, here);
            case "interval" -> PRINTED.spelling(Kind.INTERVAL, here);
            case "date" -> PRINTED.when(isText).or(() -> PRINTED.spelling(Kind.DATE, here));
            case "time without time zone" -> PRINTED.spelling(Kind.TIME, here);
            // It is sent in UTC, so two keys could become one.
            case "time with time zone" ->
                PRINTED.loosely(Likeness.as(Kind.TIME)).when(isText || here == Kind.TIME);
            case "timestamp without time zone", "timestamp with time zone" -> PRINTED.spelling(Kind.TIMESTAMP, here);
            case "bytea" -> BASE64.when(isText && bytes == BytesAs.BASE64);
            case "bit(1)", "bit varying(1)" ->
                PRINTED.foundBy("?::boolean::int::bit").spelling(Kind.BOOLEAN, here);
            case "bit", "bit varying" -> Form.ofBits(PRINTED.text()).when(isText);
            case "hstore" -> new Form("%1$s::json::text").document(Likeness.AS_DOCUMENTS, here);
            case "point" ->
                new Form("'{\"x\":' || to_json(%1$s[0]) || ',\"y\":' || to_json(%1$s[1]) || '}'")
                        .document(Likeness.AS_POINTS, here);
            default -> Optional.empty();
        };
    }

    private Optional<Form> formOfArray(String element, Kind here, BytesAs bytes) {
        if (!here.isArray()) {
            return new Form("to_json(%1$s)::text")
                    .document(Likeness.AS_DOCUMENTS, here)
                    .filter(_ -> PLAIN_IN_JSON.contains(element));
        }
        return formOf(element, here.element(), bytes)
                .filter(_ -> !UNSENT_IN_ARRAYS.contains(element) && !element.endsWith("[]"))
                .map(each -> element.equals("bytea")
                        ? EACH_IN_BASE64
                        : each.likeness().equals(Likeness.EQUAL) ? PRINTED : PRINTED.loosely(each.likeness()));
    }

    @Override
    String quote(String identifier) {
        return Connections.quote(identifier);
    }

    /** A transaction lands only after a heartbeat's query has seen it. */
    @Override
    boolean sendsBeforeCommitting() {
        return false;
    }

    @Override
    Condition after(List<String> quotedKey, List<String> parameters, List<String> values) {
        return new Condition(
                "(%s) > (%s)".formatted(String.join(", ", quotedKey), String.join(", ", parameters)), values);
    }
}
