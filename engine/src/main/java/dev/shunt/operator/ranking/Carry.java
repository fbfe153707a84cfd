package dev.shunt.operator.ranking;

import dev.shunt.algebra.WindowCall;
import dev.shunt.algebra.window.Folds;
import dev.shunt.value.ArrayValue;
import java.util.Arrays;

/**
 * The fold of some neighbouring rows that are in one of a call's own partitions.
 *
 * @param key tells that partition from the others within the store's
 */
record Carry(String key, Object fold) {
    /** The rows of a page, as far as other pages need them. If it has one of the call's partitions, both ends are all of it. */
    record Summary(Carry head, Carry tail, boolean isOneRun) {
        static Summary decode(Object stored) {
            var fields = (ArrayValue) stored;
            return new Summary(Carry.decode(fields.get(1)), Carry.decode(fields.get(2)), (Boolean) fields.get(3));
        }

        ArrayValue encode() {
            return new ArrayValue(Arrays.asList(Carry.encode(head), Carry.encode(tail), isOneRun));
        }

        /** What comes before the next page, given what comes before this one. */
        Carry extendPrefix(WindowCall call, Carry prefix) {
            return isOneRun && prefix != null && prefix.key.equals(tail.key)
                    ? new Carry(tail.key, Folds.combine(call, prefix.fold, tail.fold))
                    : tail;
        }

        Carry extendSuffix(WindowCall call, Carry suffix) {
            return isOneRun && suffix != null && suffix.key.equals(head.key)
                    ? new Carry(head.key, Folds.combine(call, head.fold, suffix.fold))
                    : head;
        }
    }

    static Carry decode(Object stored) {
        return stored instanceof ArrayValue fields ? new Carry((String) fields.get(1), fields.get(2)) : null;
    }

    static ArrayValue encode(Carry carry) {
        return carry == null ? null : new ArrayValue(Arrays.asList(carry.key, carry.fold));
    }
}
