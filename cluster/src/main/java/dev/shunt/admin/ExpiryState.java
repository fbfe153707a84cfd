package dev.shunt.admin;

import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * How far expiry has come. It is logged as the text of a {@link SourceOffset}, so it moves together with the rows that it deletes, and
 * only one of two coordinators that go on from the same state succeeds.
 *
 * @param confirmedAt when the clocks were last taken at their word, in milliseconds: as a node started, or by an operator
 * @param time in milliseconds. It is ahead of {@code confirmedAt} by no more than has really passed
 * @param paused after a restore, until an operator confirms the time
 */
public record ExpiryState(long confirmedAt, long time, boolean paused, List<Frontier> frontiers) {
    /** That of the source offset. No source can have it. */
    public static final String NAME = "shunt.expiry";

    /** In a restored frontier, as the stores of the backup's cluster had other numbers. */
    private static final int NO_STORE = -1;

    private static final String MARKER_COLUMN = "expiry";

    /**
     * No row before the position can be written to the table, and only such rows are deleted.
     *
     * @param position as in {@link dev.shunt.algebra.Expiry}
     * @param expired how many rows have been
     */
    public record Frontier(String table, int store, long position, long expired) {}

    /** Empty for the text of a cluster in which no table has a retention. */
    public static Optional<ExpiryState> parse(String text) {
        return text.isEmpty() ? Optional.empty() : Optional.of(Json.read(text, ExpiryState.class));
    }

    /**
     * What a cluster begins with that is restored from a backup with this text. Its frontiers are known only by their tables' names.
     *
     * @param formerStores of the backup's tables, by name
     */
    public static ExpiryState restoredFrom(String text, Map<String, Integer> formerStores) {
        ExpiryState saved = parse(text).orElseGet(() -> new ExpiryState(0, 0, true, List.of()));
        return new ExpiryState(
                saved.confirmedAt,
                saved.time,
                true,
                new TreeMap<>(formerStores)
                        .entrySet().stream()
                                .flatMap(table -> saved.frontierOf(table.getKey(), table.getValue()).stream()
                                        .map(old -> new Frontier(table.getKey(), NO_STORE, old.position, old.expired)))
                                .toList());
    }

    /**
     * A column for the {@link RestoreTable#MARKER}, which keeps a {@linkplain #restoredFrom restored state} for whoever gives the restore
     * up. It cannot be logged before the rows are loaded, as some of those may lie behind its frontiers.
     */
    public String asColumnOfMarker() {
        return "%s TEXT DEFAULT '%s'".formatted(MARKER_COLUMN, Json.write(this).replace("'", "''"));
    }

    /** One that an earlier release made has no frontiers. */
    public static ExpiryState keptIn(TableDefinition marker) {
        return marker.columns().stream()
                .filter(column -> column.name().equals(MARKER_COLUMN))
                .findFirst()
                .flatMap(column -> parse((String) column.defaultValue().value()))
                .orElseGet(() -> restoredFrom("", Map.of()));
    }

    public ExpiryState with(List<Frontier> others) {
        return new ExpiryState(confirmedAt, time, paused, others);
    }

    /** The name serves for a backup's frontier, and for one that release 0.6 has left in a table's former store. */
    public Optional<Frontier> frontierOf(String table, int store) {
        return frontiers.stream()
                .filter(frontier -> frontier.store == store)
                .findFirst()
                .or(() -> frontiers.stream()
                        .filter(frontier -> frontier.table.equals(table))
                        .findFirst());
    }

    public Optional<Frontier> frontierOf(Catalog.Writable table) {
        return frontierOf(table.definition().name(), table.store().id().number());
    }

    public ExpiryState afterExpiring(long rows, Catalog.Writable table) {
        Frontier own = frontierOf(table).orElseThrow();
        return with(frontiers.stream()
                .map(each ->
                        each.equals(own) ? new Frontier(own.table, own.store, own.position, own.expired + rows) : each)
                .toList());
    }
}
