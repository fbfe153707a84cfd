package dev.shunt.planner.normalize;

import dev.shunt.algebra.WindowCall;
import dev.shunt.planner.form.Identity;
import dev.shunt.value.Type;
import java.util.List;

/**
 * What a ranking or a window is stored by, in order. SQL fixes only the sequence of {@code order}. Any sequence of the others
 * is right, and is a part of the ranking's identity, so that two stores with one identity are always laid out and numbered alike.
 *
 * @param ties the values that break the ties which {@code order} leaves
 */
public record RankingKeys(List<Key> partition, List<Key> order, List<Key> ties, List<Key> calls) {
    /** {@code kind} is what is left of it when its formula changes. */
    public record Key(Identity id, Identity kind) implements Identity.Bearer {
        public static Key ofValue(Identity id, Type type) {
            return new Key(id, Identity.of(type.kind()));
        }

        public static Key ofCall(Identity id, WindowCall call) {
            return new Key(
                    id,
                    Identity.of(call.kind())
                            .and(Identity.of(call.type().kind()))
                            .and(call.frame() + " " + call.parameter()));
        }
    }

    boolean leavesAChoice() {
        return partition.size() > 1 || ties.size() > 1 || calls.size() > 1;
    }

    /** The same for all sequences. */
    RankingKeys canonical() {
        return new RankingKeys(sorted(partition), order, sorted(ties), sorted(calls));
    }

    private static List<Key> sorted(List<Key> keys) {
        return keys.stream().sorted(Identity.Bearer.ORDER).toList();
    }
}
