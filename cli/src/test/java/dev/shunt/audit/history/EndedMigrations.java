package dev.shunt.audit.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** What {@code shunt history} said in the end of each migration, by its number. */
public final class EndedMigrations {
    private final Map<Long, JsonNode> reports = new HashMap<>();

    public EndedMigrations(History history) {
        for (Event.Journal journal : history.all(Event.Journal.class)) {
            for (JsonNode report : reportsIn(journal)) {
                reports.put(report.path("id").asLong(), report);
            }
        }
    }

    /** Whether it got its number only to wait in the queue, and was refused at its turn with no work done. */
    public boolean wasRefusedInTheQueue(long number) {
        JsonNode report = reports.get(number);
        return report != null
                && report.path("phase").asText().equals("refused")
                && report.path("work").isEmpty()
                && report.path("unsavedWork").isEmpty()
                && report.path("diskBytes").asLong() == 0;
    }

    /** The report, as JSON. */
    public Optional<String> report(long number) {
        return Optional.ofNullable(reports.get(number)).map(JsonNode::toString);
    }

    /** Warnings may come before the JSON. A command that failed has printed none, and so excuses nothing. */
    private static Iterable<JsonNode> reportsIn(Event.Journal journal) {
        try {
            String json =
                    journal.output().substring(Math.max(0, journal.output().indexOf('{')));
            return History.JSON.readTree(json).path("migrations");
        } catch (JsonProcessingException _) {
            return History.JSON.createArrayNode();
        }
    }
}
