package dev.shunt.sources.compare;

import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.postgres.Connections;
import dev.shunt.sources.sink.Halt;
import dev.shunt.value.Type;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.postgresql.PGProperty;

final class PostgresOrigin extends OriginServer {
    private static final Form BASE64 =
            new Form("replace(encode(%1$s, 'base64'), chr(10), '')", Optional.of("decode(?, 'base64')"));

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
    String columnsQuery() {
        return """
                SELECT nspname, relname, attname, CASE typtype WHEN 'e' THEN 'text'
                    ELSE format_type(coalesce(nullif(typbasetype, 0), atttypid), NULL) END,
                    (SELECT array_position(indkey::int2[], attnum) FROM pg_index WHERE indrelid = c.oid AND indisunique
                        ORDER BY indisprimary DESC, indisreplident DESC, indexrelid LIMIT 1)
                FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 JOIN pg_type t ON t.oid = atttypid
                WHERE relkind IN ('r', 'p') AND nspname || '.' || relname LIKE ?""";
    }

    @Override
    Optional<Form> formOf(String type, Type.Kind here, boolean sendsBase64) {
        var printed = new Form(anyTextOf("%1$s"));
        boolean isText = here == Type.Kind.TEXT;
        return switch (type) {
            case "smallint", "integer", "bigint" -> printed.when(here.number() || isText);
            case "text", "character varying", "json", "jsonb" -> printed.ofText(here);
            case "character" -> printed.when(isText || here == Type.Kind.CHAR);
            case "boolean" -> printed.when(here == Type.Kind.BOOLEAN);
            case "numeric" -> new Form(anyTextOf("trim_scale(%1$s)")).when(here.number());
            case "real" ->
                printed.when(here == Type.Kind.REAL)
                        .or(() -> printed.loosely(Likeness.AS_REALS).when(here == Type.Kind.DOUBLE));
            case "inet",
                    "cidr",
                    "macaddr",
                    "macaddr8",
                    "citext",
                    "ltree",
                    "xml",
                    "int4range",
                    "int8range",
                    "numrange" -> printed.when(isText);
            case "interval" -> printed.loosely(Likeness.EQUAL).when(here == Type.Kind.INTERVAL);
            case "double precision" -> printed.when(here == Type.Kind.DOUBLE);
            case "date" -> printed.when(here == Type.Kind.DATE);
            case "time without time zone" -> printed.when(here == Type.Kind.TIME);
            case "timestamp without time zone", "timestamp with time zone" ->
                printed.when(here == Type.Kind.TIMESTAMP || here == Type.Kind.TIMESTAMPTZ);
            case "uuid" -> printed.when(isText || here == Type.Kind.UUID);
            case "bytea" -> BASE64.when(isText && sendsBase64);
            case "smallint[]",
                    "integer[]",
                    "bigint[]",
                    "text[]",
                    "character varying[]",
                    "boolean[]",
                    "uuid[]",
                    "real[]",
                    "double precision[]",
                    "numeric[]",
                    "date[]",
                    "timestamp without time zone[]",
                    "timestamp with time zone[]",
                    "inet[]" ->
                printed.when(here.isArray()
                        && formOf(type.replace("[]", ""), here.element(), sendsBase64)
                                .filter(form -> form.likeness() == Likeness.EQUAL)
                                .isPresent());
            default -> Optional.empty();
        };
    }

    @Override
    String quote(String identifier) {
        return Connections.quote(identifier);
    }

    @Override
    String anyTextOf(String quotedColumn) {
        // A cast would drop the padding of a CHAR.
        return "CASE WHEN num_nulls(%1$s) = 0 THEN concat(%1$s) END".formatted(quotedColumn);
    }

    /** A transaction lands only after a heartbeat's query has seen it. */
    @Override
    String seeingAllThatIsLogged() {
        return "";
    }

    @Override
    Condition after(List<String> quotedKey, List<String> parameters, List<String> values) {
        return new Condition(
                "(%s) > (%s)".formatted(String.join(", ", quotedKey), String.join(", ", parameters)), values);
    }
}
