package dev.shunt.admin;

import dev.shunt.value.Since;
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
 */
public record SourceSpec(
        Map<String, String> tables, Optional<String> rejects, Optional<Postgres> postgres, Optional<Kafka> kafka) {
    public enum Kind {
        POSTGRES,
        KAFKA
    }

    public SourceSpec {
        require(tables != null && !tables.isEmpty(), "a source needs tables");
        require(postgres.isPresent() != kafka.isPresent(), "a source needs either postgres or kafka settings");
        require(Set.copyOf(tables.values()).size() == tables.size(), "two tables of a source have the same origin");
        require(rejects.filter(tables::containsKey).isEmpty(), "rejects need a table of their own");
    }

    public Kind kind() {
        return postgres.isPresent() ? Kind.POSTGRES : Kind.KAFKA;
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
    }

    /**
     * {@code decimals} and {@code timestamps} say how to read messages that carry no schema.
     *
     * @param filtered whether some of Debezium's changes never reach the topics; a release that does not know it skips it
     */
    public record Kafka(
            String brokers,
            Format format,
            // Turns on TLS or SASL; the cost was not measured. Off, as the settings are the brokers' to choose. Name a
            // file when they ask for either. No journal entry covers it; see docs/sources.md.
            Optional<String> propertiesFile,
            Optional<Decimals> decimals,
            Optional<Timestamps> timestamps,
            // Keeps a source going whose changes are dropped on their way; there is no gain to measure. Off, as a
            // transaction
            // then lands in parts if a partition stalls. Turn it on behind a Filter transformation. See
            // journal/bug-kafka-transactions-in-parts.md.
            @Since(3) Optional<Boolean> filtered) {
        public Kafka {
            require(brokers != null && format != null, "kafka needs brokers and a format");
        }

        public Kafka(
                String brokers,
                Format format,
                Optional<String> propertiesFile,
                Optional<Decimals> decimals,
                Optional<Timestamps> timestamps) {
            this(brokers, format, propertiesFile, decimals, timestamps, Optional.empty());
        }
    }

    public enum Format {
        DEBEZIUM,
        JSON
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

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
