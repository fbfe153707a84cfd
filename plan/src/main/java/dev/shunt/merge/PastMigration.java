package dev.shunt.merge;

import dev.shunt.sql.text.DefinitionEdit;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/** A migration that went live, and the definitions that it edited. */
public record PastMigration(
        long id, String author, long atMillis, Optional<String> message, List<DefinitionEdit> edits) {
    public Optional<DefinitionEdit> editOf(String name) {
        return edits.stream().filter(edit -> edit.name().equals(name)).findFirst();
    }

    /** Such as {@code migration 7 by ann at 2027-01-05T09:30:00Z ("Count refunds")}. */
    public String inWords() {
        return "migration %d by %s at %s%s"
                .formatted(
                        id,
                        author,
                        Instant.ofEpochMilli(atMillis).truncatedTo(ChronoUnit.SECONDS),
                        message.map(text -> " (\"" + text + "\")").orElse(""));
    }
}
