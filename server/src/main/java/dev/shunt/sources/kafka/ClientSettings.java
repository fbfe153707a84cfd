package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Halt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;

/** Makes Kafka's clients from settings that may hold secrets. */
public final class ClientSettings {
    private ClientSettings() {}

    public static <C> C open(Properties properties, Function<Properties, C> client) {
        try {
            return client.apply(properties);
        } catch (KafkaException e) {
            Throwable cause = e;
            while (cause.getCause() != null) {
                cause = cause.getCause();
            }
            // The parser of sasl.jaas.config quotes pieces of it, and so perhaps of the password.
            throw Halt.stopped("Kafka's client refuses its settings: "
                    + (cause instanceof ConfigException
                            ? cause.getMessage()
                            : cause.getClass().getSimpleName()));
        }
    }

    public static void load(String file, Properties properties) {
        try (var reader = Files.newBufferedReader(Path.of(file))) {
            properties.load(reader);
        } catch (IOException e) {
            throw Halt.stopped("the coordinator cannot read the properties file: " + e);
        }
    }
}
