package dev.shunt.protocol;

import dev.shunt.database.Snapshot;
import dev.shunt.planner.GraphVersion;
import java.util.Optional;
import java.util.function.Predicate;

/** Lets the coordinator read a version that is not live yet, through the gateway of its own node. */
public interface VersionReader {
    /** Pins the latest epoch, and reads it by the version's catalog. Empty if that epoch fails the test. It blocks. */
    Optional<Snapshot> read(GraphVersion version, Predicate<Publication> hasItsStores);
}
