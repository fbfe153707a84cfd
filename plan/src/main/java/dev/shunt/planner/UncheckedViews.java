package dev.shunt.planner;

import dev.shunt.algebra.ClockTables;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.value.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the views in which an earlier release may have taken a failure for NULL. It had no check for a bad escape in a JSON, nor
 * for a condition with the time in it. Any other check that a view gains watches what one of its old ones did.
 */
final class UncheckedViews {
    private UncheckedViews() {}

    /** With their readers, which fail with them. {@code next} has the same text as {@code live}. */
    static Set<String> of(List<String> changed, GraphVersion live, GraphVersion next) {
        Map<StoreId, Store> stores = next.dataflow().storesById();
        Set<String> usingTime = next.withReaders(List.of(ClockTables.LATEST));
        var found = new HashSet<String>();
        for (String view : changed) {
            var gained = new HashSet<>(checksOf(view, next));
            checksOf(view, live).forEach(gained::remove);
            Stream.ofNullable(next.views().get(view))
                    .flatMap(digest -> digest.inputs().stream())
                    .forEach(input -> checksOf(input, next).forEach(gained::remove));
            if (gained.stream()
                    .anyMatch(check ->
                            usingTime.contains(view) || OutdatedViews.hasColumnOf(stores.get(check), Type.Kind.JSON))) {
                found.add(view);
            }
        }
        return next.withReaders(found);
    }

    private static List<StoreId> checksOf(String view, GraphVersion version) {
        return Stream.ofNullable(version.catalog().relations().get(view))
                .flatMap(readable -> readable.checks().stream())
                .toList();
    }
}
