package dev.shunt.expiry;

import dev.shunt.admin.ExpiryState;
import dev.shunt.admin.ExpiryState.Frontier;
import dev.shunt.algebra.Expiry;
import dev.shunt.algebra.Field;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Catalog.Writable;
import dev.shunt.planner.tables.PeriodChanges;
import java.time.Instant;
import java.util.Optional;

/**
 * Where a table's frontier may stand. Once rows have been added to totals it never goes back, and is never lost, as they could then be
 * written and counted again. Any other table takes older rows again as soon as its period is longer.
 */
final class Frontiers {
    private Frontiers() {}

    /** At that time, in milliseconds, and no further than the limit. */
    static Frontier movedTo(long time, long limit, Writable table, Optional<Frontier> before) {
        long position = Math.min(cutoffOf(table, time), limit);
        if (before.isPresent() && hasTotals(table)) {
            position = Math.max(position, before.get().position());
        }
        return of(table, position, before.map(Frontier::expired).orElse(0L));
    }

    /** The state for the next version: each frontier goes with its table, under whatever name and in whatever store. */
    static ExpiryState carried(ExpiryState state, Catalog live, Catalog next) {
        return state.with(LiveTables.expiringIn(next).stream()
                .flatMap(after -> live.counterpartOf(after).stream()
                        .filter(before -> before.definition().expiry().isPresent())
                        .flatMap(before -> carried(state, before, after).stream()))
                .toList());
    }

    /** Why the next version could not keep out the rows that totals have counted, in words that complete "as ...". */
    static Optional<String> obstacleTo(ExpiryState state, Catalog live, Catalog next) {
        return LiveTables.expiringIn(next).stream()
                .filter(after -> live.counterpartOf(after)
                        .filter(before ->
                                hasCounted(state, before, after) && !PeriodChanges.hasSameColumn(before, after))
                        .isPresent())
                .map(after ->
                        ("the rows of %s that are in its totals could not be told by %s, and would be counted again if they were"
                                        + " written again. If none will be, remove the retention and ON EXPIRY ADD, and then add them anew")
                                .formatted(
                                        after.definition().name(), timeOf(after).name()))
                .findFirst();
    }

    static Optional<Frontier> carried(ExpiryState state, Writable before, Writable after) {
        return state.frontierOf(before)
                // A position says nothing of another column. But the first row may have expired since the swap was
                // checked.
                .filter(_ -> PeriodChanges.hasSameColumn(before, after) || hasCounted(state, before, after))
                .map(frontier -> of(
                        after,
                        hasTotals(before) && hasTotals(after)
                                ? frontier.position()
                                : Math.min(frontier.position(), cutoffOf(after, state.time())),
                        frontier.expired()));
    }

    private static boolean hasCounted(ExpiryState state, Writable before, Writable after) {
        return hasTotals(before)
                && hasTotals(after)
                && state.frontierOf(before)
                        .filter(frontier -> frontier.expired() > 0)
                        .isPresent();
    }

    private static Frontier of(Writable table, long position, long expired) {
        return new Frontier(table.definition().name(), table.store().id().number(), position, expired);
    }

    static boolean hasTotals(Writable table) {
        return table.definition()
                .expiry()
                .filter(expiry -> !expiry.rollups().isEmpty())
                .isPresent();
    }

    static long cutoffOf(Writable table, long millis) {
        return expiryOf(table)
                .cutoffAt(Instant.ofEpochMilli(millis), timeOf(table).type());
    }

    static Field timeOf(Writable table) {
        return table.definition().fields().get(expiryOf(table).column());
    }

    private static Expiry expiryOf(Writable table) {
        return table.definition().expiry().orElseThrow();
    }
}
