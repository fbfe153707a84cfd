package dev.shunt.planner;

import dev.shunt.algebra.ClockTables;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.reuse.Label;
import dev.shunt.value.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the views in which an earlier release may have taken a failure for NULL. It had no check for a bad escape in a JSON, nor
 * for a condition with the time in it, and the guards of its subqueries may have kept too many rows from a check.
 * Any other check that a view gains watches what one of its old ones did.
 */
final class UncheckedViews {
    private UncheckedViews() {}

    /** With their readers, which fail with them. {@code next} has the same text as {@code live}. */
    static Set<String> of(
            List<String> changed, GraphVersion live, GraphVersion next, Optional<UnguardedPlan> unguarded) {
        Map<StoreId, Store> stores = next.dataflow().storesById();
        Set<String> usingTime = next.withReaders(List.of(ClockTables.LATEST));
        var found = new HashSet<String>();
        for (String view : changed) {
            Set<StoreId> gained = gained(view, live, next);
            if (!gained.isEmpty()
                    && (usingTime.contains(view)
                            || gained.stream()
                                    .anyMatch(check -> OutdatedViews.hasColumnOf(stores.get(check), Type.Kind.JSON))
                            || unguarded
                                    .filter(plain -> noGuardIsToBlame(view, live, next, plain))
                                    .isEmpty())) {
                found.add(view);
            }
        }
        return next.withReaders(found);
    }

    /** It was planned with no guards, or it has every check that it would without them, or they do not touch those that it lacks. */
    private static boolean noGuardIsToBlame(String view, GraphVersion live, GraphVersion next, UnguardedPlan plain) {
        Set<StoreId> lacking = gained(view, live, plain.next());
        boolean wasNotNarrowed = !plain.narrowed().contains(view)
                || (OutdatedViews.hasOneForm(view, live, plain.next()) && !OutdatedViews.hasOneForm(view, live, next));
        return (wasNotNarrowed && !plain.onDemand().contains(view))
                || lacking.isEmpty()
                || contentsOf(lacking, plain.next()).equals(contentsOf(gained(view, live, next), next));
    }

    /** Not those that it takes over from an input. */
    private static Set<StoreId> gained(String view, GraphVersion live, GraphVersion next) {
        var gained = new HashSet<>(checksOf(view, next));
        checksOf(view, live).forEach(gained::remove);
        Stream.ofNullable(next.views().get(view))
                .flatMap(digest -> digest.inputs().stream())
                .forEach(input -> checksOf(input, next).forEach(gained::remove));
        return gained;
    }

    /** Two plans number their new stores differently. */
    private static Set<Identity> contentsOf(Set<StoreId> stores, GraphVersion version) {
        return version.labels().stream()
                .filter(label -> stores.contains(label.store()))
                .map(Label::id)
                .collect(Collectors.toSet());
    }

    private static List<StoreId> checksOf(String view, GraphVersion version) {
        return Stream.ofNullable(version.catalog().relations().get(view))
                .flatMap(readable -> readable.checks().stream())
                .toList();
    }
}
