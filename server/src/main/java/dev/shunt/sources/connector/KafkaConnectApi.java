package dev.shunt.sources.connector;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.admin.Json;
import dev.shunt.sources.sink.Halt;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** One connector, by its address in Kafka Connect. No answer is quoted in a message, as it may hold a password. */
record KafkaConnectApi(String connector) {
    private static final int PATIENCE_MILLIS = 2_000;
    private static final int MOST_BYTES = 4 << 20;

    /** Empty if the declaration names a file instead. */
    static Optional<KafkaConnectApi> of(String connector) {
        return Optional.of(connector).filter(_ -> !connector.startsWith("/")).map(KafkaConnectApi::new);
    }

    /** @throws Halt that is retrying, if it is absent or out of reach */
    JsonNode config() {
        return get("/config");
    }

    /** Whether it is known to send nothing, as it has failed, or is paused or stopped. */
    boolean isIdle() {
        try {
            JsonNode tasks = get("/status").path("tasks");
            return tasks.isEmpty()
                    || !tasks.valueStream()
                            .allMatch(task -> task.path("state").asText().equals("RUNNING"));
        } catch (Halt _) {
            return false;
        }
    }

    private JsonNode get(String part) {
        try {
            var connection =
                    (HttpURLConnection) URI.create(connector + part).toURL().openConnection();
            connection.setConnectTimeout(PATIENCE_MILLIS);
            connection.setReadTimeout(PATIENCE_MILLIS);
            connection.setInstanceFollowRedirects(false);
            connection.setRequestProperty("Accept", "application/json");
            try {
                requireSuccess(connection.getResponseCode());
                return Json.read(
                        new String(connection.getInputStream().readNBytes(MOST_BYTES), StandardCharsets.UTF_8),
                        JsonNode.class);
            } finally {
                connection.disconnect();
            }
        } catch (IOException | IllegalArgumentException e) {
            throw Halt.retrying("connector %s cannot be checked: %s".formatted(connector, e));
        } catch (SqlException _) {
            throw Halt.retrying("connector %s cannot be checked: the answer is not JSON".formatted(connector));
        }
    }

    private void requireSuccess(int status) {
        if (status == HttpURLConnection.HTTP_NOT_FOUND) {
            throw Halt.retrying("Kafka Connect has no %s; create the connector".formatted(connector));
        } else if (status != HttpURLConnection.HTTP_OK) {
            throw Halt.retrying(("Kafka Connect answers for %s with status %d; if it needs a login, set connector to a"
                            + " file with the configuration")
                    .formatted(connector, status));
        }
    }
}
