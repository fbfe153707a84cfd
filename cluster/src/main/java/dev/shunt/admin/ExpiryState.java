package dev.shunt.admin;

import dev.shunt.dataflow.Catalog;
import java.util.List;
import java.util.Optional;

/**
 * How far expiry has come. It is logged as the text of a {@link SourceOffset}, so it moves together with the rows that it deletes, and
 * only one of two coordinators that go on from the same state succeeds.
 *
 * @param confirmedAt when the clocks were last taken at their word, in milliseconds: as the first retention began, or by an operator
 * @param time in milliseconds. It is ahead of {@code confirmedAt} by no more than has really passed
 * @param paused after a restore, until an operator confirms the time
 */
public record ExpiryState(long confirmedAt, long time, boolean paused, List<Frontier> frontiers) {
    /** That of the source offset. No source can have it. */
    public static final String NAME = "shunt.expiry";

    /** In a restored frontier, as the stores of the backup's cluster had other numbers. */
    private static final int NO_STORE = -1;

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

    /** What a cluster begins with that is restored from a backup with this text. */
    public static ExpiryState restoredFrom(String text) {
        ExpiryState saved = parse(text).orElseGet(() -> new ExpiryState(0, 0, true, List.of()));
        return new ExpiryState(
                saved.confirmedAt,
                saved.time,
                true,
                saved.frontiers.stream()
                        .map(old -> new Frontier(old.table, NO_STORE, old.position, old.expired))
                        .toList());
    }

    /** A table keeps its frontier under a new name, and also in a new store. */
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
        return new ExpiryState(
                confirmedAt,
                time,
                paused,
                frontiers.stream()
                        .map(each -> each.equals(own)
                                ? new Frontier(own.table, own.store, own.position, own.expired + rows)
                                : each)
                        .toList());
    }
}
