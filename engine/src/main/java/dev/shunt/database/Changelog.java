package dev.shunt.database;

import dev.shunt.algebra.Field;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A view's changelog, pinned. All that it gives is in a recorded checkpoint. If the pin is lost, reads throw SERIALIZATION_FAILURE. */
public interface Changelog extends AutoCloseable {
    List<Field> fields();

    /** Empty if there is nothing to read just now. */
    Optional<Bounds> bounds();

    /** The part of those in which one of these grantees could read the view. Earlier changes may be of rows that it has lost before they could. */
    default Optional<Bounds> boundsFor(Set<String> grantees) {
        return Optional.empty();
    }

    /** The version of the graph that reads see. Just after a swap, the newest position is still of the one before. */
    long liveVersion();

    /** Why it stands still, if it does. */
    Optional<String> obstacle();

    /** Why it may lack changes of a source's origin, though it goes on. */
    default Optional<String> staleness() {
        return Optional.empty();
    }

    /** About how much of the queries' memory an open cursor holds, on all nodes together. */
    long bytesOfARead();

    /** The view at the newest position, as insertions. */
    Cursor rows();

    /** Those at this position and later. Each position's retractions come first, and the order is the same for every reader. */
    Cursor changesFrom(ChangePosition first);

    @Override
    void close();

    /**
     * It has every change after {@code oldest}, up to {@code newest}.
     *
     * @param id from the time of its first stamp. Another cluster's changelog, or an earlier one of the view, has other rows at the same positions
     */
    record Bounds(long id, ChangePosition oldest, ChangePosition newest) {}

    record Delta(ChangePosition position, long weight, Object[] row) {}

    interface Cursor extends AutoCloseable {
        /** Null after the last. */
        Delta next();

        @Override
        void close();
    }
}
