package dev.shunt.session;

import dev.shunt.session.transaction.Isolation;
import dev.shunt.topology.Format;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The settings that clients expect to find. Most exist only so that drivers can set them; one that would change how
 * values are read or written accepts only the way that Shunt has.
 */
enum Setting {
    SERVER_VERSION("server_version", "15.0"),
    SERVER_VERSION_NUM("server_version_num", "150000"),
    SERVER_ENCODING("server_encoding", "UTF8"),
    INTEGER_DATETIMES("integer_datetimes", "on"),
    IS_SUPERUSER("is_superuser", "off"),
    SESSION_AUTHORIZATION("session_authorization", "shunt"),
    DEFAULT_TABLE_ACCESS_METHOD("default_table_access_method", "heap"),
    MAX_IDENTIFIER_LENGTH("max_identifier_length", "63"),
    VERSION("version", "PostgreSQL 15.0 (Shunt)"),
    PASSWORD_ENCRYPTION("password_encryption", "scram-sha-256"),
    CURRENT_DATABASE("current_database", "shunt"),
    CLIENT_ENCODING("client_encoding", "UTF8", only("UTF8", "'?(utf[-_]?8|unicode|sql_ascii)'?")),
    DATE_STYLE("DateStyle", "ISO, MDY", only("ISO, MDY", "iso(, *mdy)?")),
    INTERVAL_STYLE("IntervalStyle", "postgres", only("postgres", "postgres")),
    STANDARD_CONFORMING_STRINGS("standard_conforming_strings", "on", only("on", "on|true")),
    DEFAULT_ISOLATION(
            "default_transaction_isolation",
            "read committed",
            value -> Isolation.named(value).sqlName()),
    // Guards against a stray write; there is no gain to measure. Off, as in PostgreSQL, so that clients can write. Turn
    // it on in a session that should only read. No journal entry or page in docs/ covers it; it is PostgreSQL's
    // setting.
    DEFAULT_READ_ONLY("default_transaction_read_only", "off", value -> isOn(value) ? "on" : "off"),
    // Stops a runaway statement; that gain was not measured. Off, as in PostgreSQL, since no limit suits every query.
    // Set it for dashboards and ad hoc queries. journal/supervising-queries.md has how one is stopped.
    STATEMENT_TIMEOUT("statement_timeout", "0", Setting::inMilliseconds),
    TIME_ZONE("TimeZone", "UTC", Setting::timeZone),
    APPLICATION_NAME("application_name", "", UnaryOperator.identity()),
    SEARCH_PATH("search_path", "public", UnaryOperator.identity()),
    EXTRA_FLOAT_DIGITS("extra_float_digits", "1", Setting::floatDigits),
    CLIENT_MIN_MESSAGES("client_min_messages", "notice", UnaryOperator.identity()),
    ROW_SECURITY("row_security", "on", UnaryOperator.identity()),
    // This and lock_timeout can be set, but do nothing.
    SYNCHRONIZE_SEQSCANS("synchronize_seqscans", "off", UnaryOperator.identity()),
    MAX_INDEX_KEYS("max_index_keys", "32"),
    LOCK_TIMEOUT("lock_timeout", "0", UnaryOperator.identity()),
    // Frees what a silent client's transaction holds before the usual 10 minutes; that gain was not measured. Off, as
    // in PostgreSQL. Set it for clients that leave transactions open. No journal entry covers it; see docs/clients.md.
    IDLE_TIMEOUT("idle_in_transaction_session_timeout", "0", Setting::inMilliseconds),
    /** The command line states this as it connects. JSON that one side reads only in part could drop a flag unseen. */
    COMMAND_FORMAT(Format.COMMANDS_SETTING, Integer.toString(Format.COMMANDS.version()), Setting::commandFormat),
    SYNCHRONOUS_COMMIT("synchronous_commit", "on", UnaryOperator.identity());

    /** Those that a client is told of without asking. */
    static final List<Setting> REPORTED = List.of(
            SERVER_VERSION,
            SERVER_ENCODING,
            INTEGER_DATETIMES,
            IS_SUPERUSER,
            SESSION_AUTHORIZATION,
            CLIENT_ENCODING,
            DATE_STYLE,
            INTERVAL_STYLE,
            STANDARD_CONFORMING_STRINGS,
            DEFAULT_READ_ONLY,
            TIME_ZONE,
            APPLICATION_NAME);

    private static final Pattern DURATION = Pattern.compile("(\\d{1,9}) *(ms|s|min|)");

    private final String sqlName;
    private final String initialValue;

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    private final UnaryOperator<String> normalizer;

    Setting(String sqlName, String fixedValue) {
        this(sqlName, fixedValue, _ -> {
            throw new SqlException(SqlState.FIXED_SETTING, "parameter \"" + sqlName + "\" cannot be changed");
        });
    }

    Setting(String sqlName, String initialValue, UnaryOperator<String> normalizer) {
        this.sqlName = sqlName;
        this.initialValue = initialValue;
        this.normalizer = normalizer;
    }

    static Setting named(String name) {
        return Arrays.stream(values())
                .filter(setting -> setting.sqlName.equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new SqlException(
                        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + '"'));
    }

    static boolean isOn(String value) {
        return (Boolean) ValueText.parse(value, Type.BOOLEAN);
    }

    String sqlName() {
        return sqlName;
    }

    String initialValue() {
        return initialValue;
    }

    /** Throws if the setting cannot take the value. */
    String normalize(String value) {
        return normalizer.apply(value);
    }

    private static UnaryOperator<String> only(String supported, String spellings) {
        Pattern accepted = Pattern.compile(spellings, Pattern.CASE_INSENSITIVE);
        return value -> {
            if (!accepted.matcher(value).matches()) {
                throw new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "\"%s\" is not supported for this setting, only \"%s\"".formatted(value, supported));
            }
            return supported;
        };
    }

    /** A number of hours is shown in POSIX's form, which is how drivers expect to hear of it. */
    private static String timeZone(String value) {
        if (Zone.isOnlyAnAbbreviation(value)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "invalid value for parameter \"TimeZone\": \"" + value + "\"; name a region, such as Asia/Kolkata");
        }
        Zone zone = Zone.ofSetting(value);
        return value.matches("[-+.0-9]+") ? zone.name() : value;
    }

    /** Above zero, PostgreSQL too shows the shortest text that is exact. */
    private static String floatDigits(String value) {
        if ((Long) ValueText.parse(value, Type.INT) < 1) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "floats are never rounded, so extra_float_digits must be above 0");
        }
        return value;
    }

    private static String commandFormat(String value) {
        long stated = (Long) ValueText.parse(value, Type.INT);
        Format.COMMANDS.refusal("The command line", (int) stated).ifPresent(why -> {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, why);
        });
        return value;
    }

    private static String inMilliseconds(String value) {
        Matcher parts = DURATION.matcher(value);
        if (parts.matches()) {
            long millis = Long.parseLong(parts.group(1))
                    * Map.of("s", 1_000, "min", 60_000).getOrDefault(parts.group(2), 1);
            if (millis <= Integer.MAX_VALUE) {
                return Long.toString(millis);
            }
        }
        throw new SqlException(
                SqlState.INVALID_PARAMETER_VALUE, '"' + value + "\" is not a time limit in ms, s or min");
    }
}
