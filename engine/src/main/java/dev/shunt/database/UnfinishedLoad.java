package dev.shunt.database;

import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A large transaction in the middle of which a snapshot lies.
 *
 * @param from the point just before it
 * @param unreadable the tables and views that depend on what it writes, and must not be read from that snapshot
 * @param changed the tables and views that other transactions have changed since {@code from}
 * @param before opens a snapshot of that point, for as long as the first is open; empty if the point has been lost
 */
public record UnfinishedLoad(
        CommitPoint from, Set<String> unreadable, Set<String> changed, Optional<Supplier<Snapshot>> before) {}
