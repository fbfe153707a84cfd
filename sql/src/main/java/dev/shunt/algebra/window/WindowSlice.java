package dev.shunt.algebra.window;

import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import java.util.List;
import java.util.Objects;

/** One call over a whole partition, row by row. */
public final class WindowSlice {
    private WindowSlice() {}

    /** {@code keys} has each row's values of the order, and {@code arguments} its value of the call's argument. */
    public static Object[] compute(WindowCall call, List<SortKey> order, List<Object[]> keys, List<Object> arguments) {
        if (call.kind().isForFirstRow()) {
            var results = new Object[arguments.size()];
            List<Object> present = arguments.stream().filter(Objects::nonNull).toList();
            if (!present.isEmpty()) {
                results[0] = Folds.ofAll(call, present);
            }
            return results;
        }
        var bounds = new FrameBounds(call.frame(), order, keys);
        Object[] own =
                arguments.stream().map(argument -> Folds.ofOne(call, argument)).toArray();
        return Folds.slide(call, own, bounds.starts(), bounds.ends());
    }
}
