package dev.shunt.sources;

import dev.shunt.admin.SourceSpec;
import dev.shunt.dataflow.Catalog;
import dev.shunt.sources.kafka.TopicHistory;
import dev.shunt.sources.postgres.PostgresReader;
import dev.shunt.sources.sink.ChangedTable;
import dev.shunt.sources.sink.SourceRecord;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/** What a swap from the live tables to the next means for the sources that follow them. */
final class SourceEdits {
    private final Catalog live;
    private final List<ChangedTable> tables;

    /** {@code next} need have only the tables that change. */
    SourceEdits(Catalog live, Catalog next) {
        this.live = live;
        tables = ChangedTable.between(live, next);
    }

    boolean changesTables() {
        return !tables.isEmpty();
    }

    SourceRecord applyTo(SourceRecord before) {
        SourceRecord record = before;
        for (ChangedTable table : tables) {
            record = table.applyTo(record);
            if (table.isCopied() && record.spec().kind() == SourceSpec.Kind.POSTGRES) {
                record = PostgresReader.withNewKey(table, record);
            }
        }
        return record;
    }

    /**
     * Why a table could not be read again, if the swap calls for that. One that is owed a reading already is no reason. Blocks while it
     * asks the brokers.
     */
    Optional<String> obstacleFor(String source, SourceRecord before, SourceSpec wanted, boolean isStopped) {
        // A snapshot may yet mend a connector's source that has stopped, and the edit may be a part of the remedy.
        if (wanted.kafka()
                        .filter(kafka -> kafka.followsOnlyTopics() || !isStopped)
                        .isEmpty()
                || before.spec().kafka().isEmpty()) {
            return Optional.empty();
        }
        SourceRecord after = applyTo(before.declare(wanted, live));
        for (String name : new TreeSet<>(wanted.tables().keySet())) {
            Optional<ChangedTable> edited = tables.stream()
                    .filter(table -> table.after().definition().name().equals(name))
                    .findFirst()
                    .or(() -> Optional.ofNullable(live.tables().get(name)).map(same -> new ChangedTable(same, same)));
            Optional<String> obstacle = edited.filter(
                            table -> after.distrusts(table.after()) && !before.distrusts(table.before()))
                    .flatMap(table -> TopicHistory.obstacleToReadingAgain(
                            source, after, table.newId(), wanted.tables().get(name)));
            if (obstacle.isPresent()) {
                return Optional.of("After this edit source %s must read %s again, but %s."
                        .formatted(source, name, obstacle.get()));
            }
        }
        return Optional.empty();
    }
}
