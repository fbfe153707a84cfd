package dev.shunt.storage;

import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;

/** A shard's state: spaces, each with some traces by name, and perhaps a small note. */
public interface StateReader {
    /** Those that were given traces or a note, and not dropped, in their order. */
    SortedSet<Space> heldSpaces();

    /** Empty for a space that is not held. The map never changes. */
    Map<String, Trace> traces(Space space);

    Optional<byte[]> note(Space space);
}
