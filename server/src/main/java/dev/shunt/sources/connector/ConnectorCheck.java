package dev.shunt.sources.connector;

import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.sources.sink.Halt;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What is known of whether a source's records tell all that it promises. */
public sealed interface ConnectorCheck {
    /** Its connector has the settings that it needs, or it promises nothing that depends on one. */
    record Passed(Optional<Map<String, String>> settings) implements ConnectorCheck {}

    /** @param upgradeStep present if it has all that the last release demanded: what is left to do for a source that ran under that */
    record Failed(String why, Optional<String> upgradeStep) implements ConnectorCheck {}

    /** The connector is absent or out of reach. */
    record Unknown(String why) implements ConnectorCheck {}

    /** Asks the connector, if the source names one. {@code tables} are those that it is to feed. */
    static ConnectorCheck of(SourceSpec spec, List<TableDefinition> tables) {
        Optional<String> connector = spec.kafka().flatMap(SourceSpec.Kafka::connector);
        if (connector.isEmpty()) {
            return undeclared(spec)
                    .<ConnectorCheck>map(why -> new Failed(why, Optional.empty()))
                    .orElseGet(() -> new Passed(Optional.empty()));
        }
        try {
            var settings = ConnectorSettings.of(connector.get());
            List<String> unmet = Demands.unmetBy(settings, spec, tables, Demands.LEVEL);
            Optional<String> upgradeStep = Optional.of(
                            "this release needs more of its connector. The source goes on from its position, with no new snapshot, after this step: "
                                    + String.join("; ", unmet))
                    .filter(_ -> Demands.unmetBy(settings, spec, tables, Demands.EARLIER_LEVEL)
                            .isEmpty());
            return unmet.isEmpty()
                    ? new Passed(Optional.of(settings.forReader()))
                    : new Failed(
                            ("its connector would lose information: %s. Then have it take a new snapshot, if it has"
                                            + " run. Or declare follows = \"topic\" in its place")
                                    .formatted(String.join("; ", unmet)),
                            upgradeStep);
        } catch (Halt unreachable) {
            return new Unknown(unreachable.getMessage());
        }
    }

    /** Why a source of Debezium's that says neither what it follows nor how cannot run. */
    static Optional<String> undeclared(SourceSpec spec) {
        return spec.kafka()
                .filter(kafka -> kafka.hasDebeziumsEnvelope()
                        && kafka.connector().isEmpty()
                        && kafka.follows().isEmpty())
                .map(
                        _ ->
                                "its kafka table must name its connector, as connector = \"http://HOST:8083/connectors/NAME\" or"
                                        + " a file with the configuration, or else say follows = \"topic\"; see docs/sources.md");
    }

    /**
     * Why a source cannot look at its connector's origin. That says nothing against the records so far, so it is no {@link Failed}.
     *
     * @param settings as in {@link Passed}
     */
    static Optional<String> lackOfLogin(SourceSpec spec, Optional<Map<String, String>> settings) {
        Optional<SourceSpec.Login> login = spec.kafka().flatMap(SourceSpec.Kafka::origin);
        if (login.isPresent()) {
            return settings.map(known -> known.get("connector.class").contains("Postgres"))
                    .filter(isPostgres -> isPostgres != login.get().namesPostgres())
                    .map(isPostgres -> "its origin must be the server that its connector reads, as url = "
                            + (isPostgres ? "postgresql://HOST:PORT/DATABASE" : "mysql://HOST:PORT"));
        }
        return spec.kafka()
                .filter(kafka -> !kafka.followsOnlyTopics())
                .map(
                        _ ->
                                "it needs a read-only login to its connector's database, as some lost changes show in no record;"
                                        + " add [sources.NAME.kafka.origin] with url, user and password-file to shunt.toml, as in docs/sources.md, and apply that");
    }
}
