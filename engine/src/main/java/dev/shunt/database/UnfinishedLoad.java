package dev.shunt.database;

import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A large transaction in the middle of which a snapshot lies.
 *
 * @param from the point just before it
 * @param affected the tables and views that depend on what it writes. The snapshot shows them with every write but it
 * @param unreadable those of them that have no twins, and so must not be read from the snapshot at all
 * @param changed the tables and views that other transactions have changed since {@code from}
 * @param before opens a snapshot of that point, for as long as the first is open; empty if the point has been lost
 */
public record UnfinishedLoad(
        CommitPoint from,
        Set<String> affected,
        Set<String> unreadable,
        Set<String> changed,
        Optional<Supplier<Snapshot>> before) {}
