package dev.shunt.upgrade.agree;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * What shows which cluster an old folder is of. Two clusters that were started with the same commands differ only in this.
 *
 * @param tokens those of its founding. One that 0.2 founded has none, unless it was named later, a node at a time
 * @param graph only for such a cluster: a hash of the id that its first migration drew
 */
public record Provenance(Set<String> tokens, Optional<String> graph) {
    public enum Kinship {
        SAME,
        FOREIGN,
        UNKNOWN
    }

    public static Provenance of(Set<String> tokens, Optional<String> graphId) {
        return new Provenance(
                tokens,
                graphId.map(id -> UUID.nameUUIDFromBytes(id.getBytes(StandardCharsets.UTF_8))
                        .toString()));
    }

    public Kinship to(Provenance other) {
        if (!Collections.disjoint(tokens, other.tokens)) {
            return Kinship.SAME;
        } else if (wasNamedAtBirth() || other.wasNamedAtBirth()) {
            return Kinship.FOREIGN;
        } else if (graph.isPresent() && other.graph.isPresent()) {
            return graph.equals(other.graph) ? Kinship.SAME : Kinship.FOREIGN;
        }
        return Kinship.UNKNOWN;
    }

    /** Whether their logs can be compared. Those without a graph hold no rows. */
    boolean sharesLogWith(Provenance other) {
        return to(other) == Kinship.SAME || (to(other) == Kinship.UNKNOWN && graph.equals(other.graph));
    }

    boolean wasNamedAtBirth() {
        return tokens.stream().anyMatch(token -> !token.startsWith("late-"));
    }
}
