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

    record Failed(String why) implements ConnectorCheck {}

    /** The connector is absent or out of reach. */
    record Unknown(String why) implements ConnectorCheck {}

    /** Asks the connector, if the source names one. {@code tables} are those that it is to feed. */
    static ConnectorCheck of(SourceSpec spec, List<TableDefinition> tables) {
        Optional<String> connector = spec.kafka().flatMap(SourceSpec.Kafka::connector);
        if (connector.isEmpty()) {
            return undeclared(spec).<ConnectorCheck>map(Failed::new).orElseGet(() -> new Passed(Optional.empty()));
        }
        try {
            var settings = ConnectorSettings.of(connector.get());
            List<String> unmet = Demands.unmetBy(settings, spec, tables);
            return unmet.isEmpty()
                    ? new Passed(Optional.of(settings.forReader()))
                    : new Failed(
                            ("its connector would lose information: %s. Then have it take a new snapshot, if it has"
                                            + " run. Or declare follows = \"topic\" in its place")
                                    .formatted(String.join("; ", unmet)));
        } catch (Halt unreachable) {
            return new Unknown(unreachable.getMessage());
        }
    }

    /** Why a source of Debezium's that says neither what it follows nor how cannot run. */
    static Optional<String> undeclared(SourceSpec spec) {
        return spec.kafka()
                .filter(kafka -> kafka.format() == SourceSpec.Format.DEBEZIUM
                        && kafka.connector().isEmpty()
                        && kafka.follows().isEmpty())
                .map(
                        _ ->
                                "its kafka table must name its connector, as connector = \"http://HOST:8083/connectors/NAME\" or"
                                        + " a file with the configuration, or else say follows = \"topic\"; see docs/sources.md");
    }
}
