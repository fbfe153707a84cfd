package dev.shunt.sources.compare;

import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Passwords;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** MySQL or MariaDB. */
final class MySqlOrigin extends OriginServer {
    /** Too many connections, a query or a connection that was killed, and one that was idle or slow for too long. */
    static final Set<Integer> PASSING_ERRORS = Set.of(1040, 1203, 1226, 1317, 1927, 1969, 3024, 4031);

    private static final int SYNTAX_ERROR = 1064;
    /**
     * Debezium passes over all updates under {@code PARTIAL_JSON}, and over the events that MariaDB compresses. A GTID that a replica
     * commits after a higher one would be taken for a repeat.
     */
    private static final Map<String, String> NEEDED = Map.of(
            "binlog_format", "ROW",
            "binlog_row_image", "FULL",
            "binlog_row_value_options", "",
            "log_bin_compress", "OFF",
            "replica_preserve_commit_order", "ON",
            "slave_preserve_commit_order", "ON");

    private static final Pattern PLAIN_LABELS = Pattern.compile("(?:'[^'?\\\\]*+',?)++\\)");

    private static final Pattern DECIMALS = Pattern.compile("double\\(\\d+,(\\d+)\\)");
    private static final Form PRINTED = new Form("%1$s");

    /** The sum drops the zeros of a ZEROFILL. */
    private static final Form NUMBER = new Form("%1$s + 0");

    private static final Form FLOAT = new Form("%1$s + 0e0");
    private static final Form FLAG = NUMBER.foundBy("(? IN ('1', 't'))");

    /** An enum or a set is sorted by its number, but compared as text. This does both by the text, and so uses no index. */
    private static final Form LABELS =
            PRINTED.foundBy("CAST(CONVERT(%1$s USING utf8mb4) AS BINARY)", "CAST(? AS BINARY)");
    /** MySQL does not read the zone in {@code 12:00:00+00}. */
    private static final Form MOMENT = PRINTED.foundBy("substring_index(?, '+', 1)");

    /** Empty until it has connected. */
    private String id = "";

    private String logStatusQuery = "SHOW BINARY LOG STATUS";

    MySqlOrigin(SourceSpec.Login login) {
        super(login);
    }

    @Override
    Connection connect(SourceSpec.Login login) throws SQLException {
        var properties = new Properties();
        properties.setProperty("user", login.user());
        Passwords.from(login.passwordEnv(), login.passwordFile())
                .ifPresent(password -> properties.setProperty("password", password));
        login.sslMode().ifPresent(mode -> properties.setProperty("sslMode", mode.equals("require") ? "trust" : mode));
        login.sslRootCert().ifPresent(file -> properties.setProperty("serverSslCert", file));
        // Without TLS, MySQL takes a password only under its own public key.
        properties.setProperty("allowPublicKeyRetrieval", "true");
        // Or the server could ask for any of the node's files.
        properties.setProperty("allowLocalInfile", "false");
        properties.setProperty("socketTimeout", Integer.toString(1000 * TIMEOUT_SECONDS));
        properties.setProperty("transactionIsolation", "READ-COMMITTED");
        properties.setProperty(
                "initSql",
                "SET time_zone = '+00:00', sql_mode = '', lock_wait_timeout = 1, innodb_lock_wait_timeout = 1");
        Connection connection =
                new org.mariadb.jdbc.Driver().connect(login.url().replaceFirst("^mysql", "jdbc:mariadb"), properties);
        try (Statement statement = connection.createStatement();
                ResultSet server = statement.executeQuery(
                        "SHOW GLOBAL VARIABLES WHERE variable_name IN ('server_id', 'server_uuid')")) {
            // A clone may have the same number. MariaDB has nothing else.
            var found = new StringJoiner(" ");
            while (server.next()) {
                found.add(server.getString(2));
            }
            if (!id.isEmpty() && !id.equals(found.toString())) {
                throw Halt.restarting("another server has taken the address " + login.url());
            }
            id = found.toString();
        } catch (SQLException | Halt e) {
            connection.close();
            throw e;
        }
        return connection;
    }

    @Override
    Optional<String> lossySetting() throws SQLException {
        var settings = new TreeMap<String, String>();
        query("SHOW GLOBAL VARIABLES WHERE variable_name REGEXP '^(binlog|log_bin|gtid_mode|replica_p|slave_p)'")
                .forEach(setting -> settings.put(setting[0], setting[1]));
        String workers = settings.getOrDefault("replica_parallel_workers", settings.get("slave_parallel_workers"));
        if ("OFF".equals(settings.get("gtid_mode")) || "0".equals(workers) || "1".equals(workers)) {
            settings.keySet().removeIf(name -> name.endsWith("_preserve_commit_order"));
        }
        return settings.keySet().stream()
                .filter(name -> NEEDED.containsKey(name) && !NEEDED.get(name).equals(settings.get(name)))
                .findFirst()
                .map(name -> "the origin has %1$s = '%2$s', with which changes are lost; set %1$s = '%3$s' there"
                        .formatted(name, settings.get(name), NEEDED.get(name)));
    }

    @Override
    Optional<String> objectionTo(Column column) {
        return Optional.of(
                        "is a FLOAT, of which the connector's snapshot keeps only six digits; make it a DOUBLE there, or local here")
                .filter(_ -> column.type().equals("float"));
    }

    /** The log has 1.2349999999999999 for the 1.235 of a {@code DOUBLE(12, 3)}. */
    @Override
    boolean roundsUnevenly(Column column, Type here) {
        Matcher decimals = DECIMALS.matcher(column.type());
        return decimals.lookingAt()
                && here.kind() == Kind.NUMERIC
                && here.precision() != Type.UNCONSTRAINED
                && here.scale() < Integer.parseInt(decimals.group(1));
    }

    @Override
    void requirePrivileges() throws SQLException {
        query("SHOW BINLOG EVENTS IN ? LIMIT 1", List.of(logStatus()[0]), _ -> {});
    }

    @Override
    LogEnd endOfLog() throws SQLException {
        String[] status = logStatus();
        // A transaction goes by the place at which it begins, and the next begins just here.
        var places = new ArrayList<>(List.of("file=" + status[0] + ",pos=" + (Long.parseLong(status[1]) - 1)));
        if (status.length > 4) {
            places.addAll(lastGtidsIn(status[4]));
        } else {
            Stream.of(query("SELECT @@gtid_binlog_pos").getFirst()[0].split(",", -1))
                    .filter(gtid -> !gtid.isEmpty())
                    .forEach(places::add);
        }
        return new LogEnd(
                places, Optional.of(new LogEnd.InBinlog(id, new BinlogPlace(status[0], Long.parseLong(status[1])))));
    }

    /** A set is such as {@code 3e11fa47-...:1-5:8-9:tag:1, 4f22...:1}. Each of its ranges gives one, in their order. */
    private static List<String> lastGtidsIn(String set) {
        var last = new ArrayList<String>();
        for (String ofOneServer : set.split(",", -1)) {
            String[] parts = ofOneServer.strip().split(":", -1);
            String numbering = parts[0];
            for (int at = 1; at < parts.length; at++) {
                if (Character.isDigit(parts[at].charAt(0))) {
                    last.add(numbering + ":" + parts[at].substring(parts[at].indexOf('-') + 1));
                } else {
                    numbering = parts[0] + ":" + parts[at];
                }
            }
        }
        return last;
    }

    private String[] logStatus() throws SQLException {
        List<String[]> status;
        try {
            status = query(logStatusQuery);
        } catch (SQLException e) {
            if (e.getErrorCode() != SYNTAX_ERROR) {
                throw e;
            }
            // Its name before MySQL 8.2, and in MariaDB.
            logStatusQuery = "SHOW MASTER STATUS";
            status = query(logStatusQuery);
        }
        return status.stream()
                .findFirst()
                .orElseThrow(
                        () -> Halt.stopped("its origin has no binary log; name the server that the connector reads"));
    }

    @Override
    String primaryKeyQuery() {
        return """
                SELECT column_name FROM information_schema.statistics
                WHERE table_schema = ? AND table_name = ? AND index_name = 'PRIMARY' ORDER BY seq_in_index""";
    }

    @Override
    String columnsQuery() {
        return """
                SELECT table_schema, table_name, column_name, if(data_type IN ('double', 'bit', 'enum'), column_type, data_type),
                    (SELECT seq_in_index FROM information_schema.statistics s
                        WHERE s.table_schema = c.table_schema AND s.table_name = c.table_name AND s.column_name = c.column_name
                        AND NOT non_unique ORDER BY index_name <> 'PRIMARY', index_name LIMIT 1)
                FROM information_schema.columns c WHERE concat(table_schema, '.', table_name) LIKE ? ORDER BY ordinal_position""";
    }

    @Override
    Optional<Form> formOf(String type, Kind here, BytesAs bytes) {
        return switch (type.replaceFirst("(?s)[( ].*", "")) {
            case "tinyint", "smallint", "mediumint", "int", "bigint", "year" ->
                Optional.of(here == Kind.BOOLEAN ? FLAG : NUMBER);
            case "char", "varchar", "tinytext", "text", "mediumtext", "longtext" -> Optional.of(PRINTED);
            case "enum" -> Optional.of(formOfEnum(type.substring("enum(".length())));
            case "set" -> Optional.of(LABELS);
            case "float" -> FLOAT.loosely(Likeness.as(Kind.REAL)).when(here == Kind.REAL || here == Kind.DOUBLE);
            case "double" -> FLOAT.spelling(Kind.DOUBLE, here).map(form -> withDecimalsOf(type, form));
            case "bit" ->
                type.equals("bit(1)")
                        ? FLAG.spelling(Kind.BOOLEAN, here)
                        : Form.ofBits("bin(%1$s)").when(here == Kind.TEXT);
            case "json" -> PRINTED.document(Likeness.AS_DOCUMENTS, here);
            case "decimal" -> NUMBER.spelling(Kind.NUMERIC, here);
            case "date" -> MOMENT.when(here == Kind.TEXT).or(() -> MOMENT.spelling(Kind.DATE, here));
            // It can be negative, or longer than a day.
            case "time" -> PRINTED.spelling(here == Kind.TIME ? Kind.TIME : Kind.INTERVAL, here);
            case "datetime", "timestamp" -> MOMENT.spelling(Kind.TIMESTAMP, here);
            case "binary", "varbinary", "tinyblob", "blob", "mediumblob", "longblob" -> Optional.of(formOfBytes(bytes));
            case "geometry",
                    "point",
                    "linestring",
                    "polygon",
                    "multipoint",
                    "multilinestring",
                    "multipolygon",
                    "geomcollection",
                    "geometrycollection" ->
                new Form(
                                "concat('{\"srid\":', st_srid(%1$s), ',\"wkb\":\"', replace(to_base64(substring(%1$s, 5)), '\\n', ''), '\"}')")
                        .document(Likeness.AS_GEOMETRIES, here);
            default -> Optional.empty();
        };
    }

    /** The catalog has a question mark for a rare letter, so only plain labels can be turned into their numbers. */
    private static Form formOfEnum(String labels) {
        return PLAIN_LABELS.matcher(labels).matches() ? PRINTED.foundBy("field(CAST(? AS BINARY), " + labels) : LABELS;
    }

    private static Form withDecimalsOf(String type, Form form) {
        Matcher decimals = DECIMALS.matcher(type);
        return decimals.lookingAt() ? form.loosely(Likeness.toDecimals(Integer.parseInt(decimals.group(1)))) : form;
    }

    private static Form formOfBytes(BytesAs bytes) {
        return switch (bytes) {
            case BASE64 -> new Form("replace(to_base64(%1$s), '\\n', '')").foundBy("from_base64(?)");
            case BASE64_FOR_URLS ->
                new Form("replace(replace(replace(to_base64(%1$s), '\\n', ''), '+', '-'), '/', '_')")
                        .foundBy("from_base64(replace(replace(?, '-', '+'), '_', '/'))");
            // A UUID here is printed with dashes.
            case HEX -> new Form("lower(hex(%1$s))").foundBy("unhex(replace(?, '-', ''))");
        };
    }

    @Override
    String quote(String identifier) {
        return '`' + identifier.replace("`", "``") + '`';
    }

    @Override
    boolean sendsBeforeCommitting() {
        return true;
    }

    @Override
    Condition after(List<String> quotedKey, List<String> parameters, List<String> values) {
        String first = quotedKey.getFirst();
        if (values.size() == 1) {
            return new Condition(first + " > " + parameters.getFirst(), values);
        }
        Condition rest = after(
                quotedKey.subList(1, values.size()),
                parameters.subList(1, values.size()),
                values.subList(1, values.size()));
        return new Condition(
                "%1$s > %3$s OR %1$s = %3$s AND (%2$s)".formatted(first, rest.sql(), parameters.getFirst()),
                Stream.concat(Stream.of(values.getFirst(), values.getFirst()), rest.parameters().stream())
                        .toList());
    }
}
