package dev.shunt.admin;

import dev.shunt.value.Since;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * One source, as {@code shunt.toml} declares it and the log keeps it. It names where secrets are, and cannot hold one.
 * docs/sources.md describes each setting.
 *
 * @param tables for each table here, the table or topic that it comes from
 * @param rejects the table for records that cannot be read; without one, such a record stops the source. With one it
 *     goes on, a gain that was not measured. Off, as the record's row then stays as it was. Name one when a stale row
 *     is better than a stopped feed. No journal entry covers the choice; see docs/sources.md.
 * @param columns by table and column, the names that the column has had at the origin, if that is not just its own
 * @param localColumns by table, the columns that do not come from the origin, and take their defaults
 */
public record SourceSpec(
        Map<String, String> tables,
        Optional<String> rejects,
        Optional<Postgres> postgres,
        Optional<Kafka> kafka,
        Optional<Map<String, Map<String, List<String>>>> columns,
        Optional<Map<String, List<String>>> localColumns) {
    public enum Kind {
        POSTGRES,
        KAFKA
    }

    public SourceSpec {
        require(tables != null && !tables.isEmpty(), "a source needs tables");
        require(postgres.isPresent() != kafka.isPresent(), "a source needs either postgres or kafka settings");
        require(Set.copyOf(tables.values()).size() == tables.size(), "two tables of a source have the same origin");
        require(rejects.filter(tables::containsKey).isEmpty(), "rejects need a table of their own");
        for (String table : localColumns.orElse(Map.of()).keySet()) {
            require(tables.containsKey(table), "local-columns names " + table + ", which is not in tables");
        }
        columns.orElse(Map.of()).forEach((table, names) -> {
            require(tables.containsKey(table), "columns names " + table + ", which is not in tables");
            require(!names.containsValue(List.of()), "a column of " + table + " is mapped to no name");
            require(
                    Collections.disjoint(
                            names.keySet(), localColumns.orElse(Map.of()).getOrDefault(table, List.of())),
                    "a column of " + table + " is both mapped and local");
        });
    }

    /** One whose columns all have their own names at the origin. */
    public SourceSpec(
            Map<String, String> tables, Optional<String> rejects, Optional<Postgres> postgres, Optional<Kafka> kafka) {
        this(tables, rejects, postgres, kafka, Optional.empty(), Optional.empty());
    }

    public Kind kind() {
        return postgres.isPresent() ? Kind.POSTGRES : Kind.KAFKA;
    }

    public Map<String, List<String>> mappedColumnsOf(String table) {
        return columns.orElse(Map.of()).getOrDefault(table, Map.of());
    }

    /** The name here of the column that has this one at the origin. */
    public String columnFor(String table, String atOrigin) {
        return mappedColumnsOf(table).entrySet().stream()
                .filter(mapping -> mapping.getValue().contains(atOrigin))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(atOrigin);
    }

    public List<String> localColumnsOf(String table) {
        return localColumns.orElse(Map.of()).getOrDefault(table, List.of());
    }

    public record Postgres(
            String url,
            String user,
            String publication,
            Optional<String> passwordEnv,
            Optional<String> passwordFile,
            // With verify-full, TLS is required and the server is checked; the cost was not measured. Off, as that
            // needs the server's authority. Set both of these on a network that you do not trust. No journal entry
            // covers them; see docs/sources.md.
            Optional<String> sslMode,
            Optional<String> sslRootCert) {
        /** The driver's parameters are left out, as some hold secrets and others load classes. */
        private static final Pattern URL = Pattern.compile("postgresql://[\\w.:,\\[\\]-]+/[\\w.%-]+");

        public Postgres {
            require(
                    url != null && URL.matcher(url).matches(),
                    "url must be postgresql://HOST:PORT/DATABASE, with no user, password or parameters");
            require(user != null && publication != null, "postgres needs a user and a publication");
            require(passwordEnv.isEmpty() || passwordFile.isEmpty(), "give password-env or password-file, not both");
        }

        public Login login() {
            return new Login(url, user, passwordEnv, passwordFile, sslMode, sslRootCert);
        }
    }

    /** To a database. Its settings are as for {@link Postgres}. */
    public record Login(
            String url,
            String user,
            Optional<String> passwordEnv,
            Optional<String> passwordFile,
            Optional<String> sslMode,
            Optional<String> sslRootCert) {
        private static final Pattern MYSQL_URL = Pattern.compile("mysql://[\\w.:\\[\\]-]+");
        private static final List<String> MYSQL_SSL_MODES = List.of("disable", "require", "verify-ca", "verify-full");

        public Login {
            require(
                    url != null
                            && (Postgres.URL.matcher(url).matches()
                                    || MYSQL_URL.matcher(url).matches()),
                    "the origin's url must be postgresql://HOST:PORT/DATABASE or mysql://HOST:PORT, with no user, password or parameters");
            require(user != null, "the origin needs a user");
            require(passwordEnv.isEmpty() || passwordFile.isEmpty(), "give password-env or password-file, not both");
            require(
                    !url.startsWith("mysql:") || sslMode.stream().allMatch(MYSQL_SSL_MODES::contains),
                    "for MySQL, ssl-mode must be one of " + String.join(", ", MYSQL_SSL_MODES));
        }

        public boolean namesPostgres() {
            return url.startsWith("postgresql:");
        }
    }

    /**
     * {@code decimals} and {@code timestamps} say how to read messages that carry no schema.
     *
     * @param connector Debezium's: its address in Kafka Connect, or a file with its configuration
     * @param follows in place of a connector. The tables then promise only what the topics' records say
     * @param origin a read-only login to the connector's database
     */
    public record Kafka(
            String brokers,
            Format format,
            // Turns on TLS or SASL; the cost was not measured. Off, as the settings are the brokers' to choose. Name a
            // file when they ask for either. No journal entry covers it; see docs/sources.md.
            Optional<String> propertiesFile,
            Optional<Decimals> decimals,
            Optional<Timestamps> timestamps,
            Optional<String> connector,
            Optional<Follows> follows,
            @Since(5) Optional<Login> origin,
            @Since(6) Optional<Envelope> envelope,
            @Since(6) Optional<RegistrySpec> schemaRegistry) {
        /** It leaves out a user and a password. */
        private static final Pattern CONNECTOR =
                Pattern.compile("https?://[^/@?#\\s]+(/[^@?#\\s]*)?/connectors/[^/?#\\s]+|/.+");

        public Kafka {
            require(brokers != null && format != null, "kafka needs brokers and a format");
            require(
                    format != Format.AVRO || (envelope.isPresent() && schemaRegistry.isPresent()),
                    "format = \"avro\" needs a schema-registry, and an envelope: none, upsert or debezium");
            require(
                    format == Format.AVRO || (envelope.isEmpty() && schemaRegistry.isEmpty()),
                    "envelope and schema-registry are only for format = \"avro\"");
            require(connector.isEmpty() || follows.isEmpty(), "give connector or follows, not both");
            require(origin.isEmpty() || connector.isPresent(), "only a source with a connector has an origin");
            require(
                    connector.stream().allMatch(CONNECTOR.asMatchPredicate()),
                    "connector must be http://HOST:PORT/connectors/NAME, with no user, password or parameters, or a file's absolute path");
            require(
                    connector.isEmpty() || isDebeziums(format, envelope),
                    "a connector's records are read with %s = \"debezium\"; flattened ones say too little to follow its database"
                            .formatted(format == Format.AVRO ? "envelope" : "format"));
        }

        public boolean hasDebeziumsEnvelope() {
            return isDebeziums(format, envelope);
        }

        private static boolean isDebeziums(Format format, Optional<Envelope> envelope) {
            return format == Format.DEBEZIUM || envelope.equals(Optional.of(Envelope.DEBEZIUM));
        }

        /** Whether the tables promise only the records of their topics, and nothing about a database behind those. */
        public boolean followsOnlyTopics() {
            return connector.isEmpty();
        }

        /** One that names no connector, and follows its topics. */
        public Kafka(
                String brokers,
                Format format,
                Optional<String> propertiesFile,
                Optional<Decimals> decimals,
                Optional<Timestamps> timestamps) {
            this(
                    brokers,
                    format,
                    propertiesFile,
                    decimals,
                    timestamps,
                    Optional.empty(),
                    Optional.of(Follows.TOPIC),
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty());
        }
    }

    public enum Format {
        /** JSON in Debezium's envelope. */
        DEBEZIUM,
        JSON,
        @Since(6)
        AVRO
    }

    /** What a record of Avro is. */
    @Since(6)
    public enum Envelope {
        /** Its value is a row, and its key means nothing. */
        NONE,
        /** Its key names a row, and its value is that row or a tombstone. */
        UPSERT,
        DEBEZIUM
    }

    public enum Follows {
        TOPIC
    }

    public enum Decimals {
        PRECISE,
        STRING
    }

    public enum Timestamps {
        MILLIS,
        MICROS,
        NANOS
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
