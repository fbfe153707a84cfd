package dev.shunt.planner;

import dev.shunt.dataflow.Catalog;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.normalize.NormalView;
import dev.shunt.planner.reuse.Label;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Finds the views that must go on being read as they are, though their normal form is no longer the one under which their
 * state was built. That happens when an upgrade changes a rewrite, or after a plan that took {@link Precautions}.
 *
 * <p>Safety: the live flows give the live definition. If this planner brings that and the desired definition to one normal
 * form, they give the desired one too, whatever an earlier planner made of it. Such a view keeps its live checks, among
 * them those of its inputs, so the two definitions must also fail for the same rows.
 */
final class SettledViews {
    private SettledViews() {}

    /** {@code liveForms} normalizes the live sources as the desired ones were. It is asked only if some form has drifted. */
    static Set<String> of(
            GraphVersion live,
            Map<String, Catalog.Writable> tables,
            List<NormalView> desired,
            Supplier<List<NormalView>> liveForms) {
        Set<Identity> stored = live.labels().stream().map(Label::id).collect(Collectors.toSet());
        Predicate<NormalView> isAsBuilt = view -> live.views().get(view.name()).hasFormOf(view)
                && view.hazards().stream().map(NormalView.Hazard::checkId).allMatch(stored::contains);
        if (!hasDrifted(live, tables, desired, isAsBuilt)) {
            return Set.of();
        }
        List<NormalView> earlier = liveForms.get();
        Map<String, NormalView> before = earlier.stream().collect(Collectors.toMap(NormalView::name, view -> view));
        Map<String, Set<Identity>> watchedBefore = hazardsOf(earlier);
        Map<String, Set<Identity>> watchedAfter = hazardsOf(desired);
        return desired.stream()
                .filter(view -> before.containsKey(view.name()) && hasOneForm(before.get(view.name()), view))
                .filter(view -> watchedBefore.get(view.name()).equals(watchedAfter.get(view.name())))
                .filter(isAsBuilt.negate())
                .map(NormalView::name)
                .collect(Collectors.toSet());
    }

    /** Whether a view has another form or other checks than it was built under, though neither its text nor the form of an input has changed. */
    private static boolean hasDrifted(
            GraphVersion live,
            Map<String, Catalog.Writable> tables,
            List<NormalView> desired,
            Predicate<NormalView> isAsBuilt) {
        var untouched = new HashSet<>(tables.keySet());
        untouched.removeIf(
                name -> !tables.get(name).equals(live.catalog().tables().get(name)));
        for (NormalView view : desired) {
            ViewDigest digest = live.views().get(view.name());
            if (digest != null && untouched.containsAll(view.inputs())) {
                if (isAsBuilt.test(view)) {
                    untouched.add(view.name());
                } else if (digest.text().equals(view.textId())) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean hasOneForm(NormalView before, NormalView after) {
        return before.block().rows().id().equals(after.block().rows().id())
                && before.block().columns().equals(after.block().columns())
                && before.definition()
                        .query()
                        .types()
                        .equals(after.definition().query().types());
    }

    /** For each view, its own hazards and those of all that it reads. */
    private static Map<String, Set<Identity>> hazardsOf(List<NormalView> views) {
        var hazards = new HashMap<String, Set<Identity>>();
        for (NormalView view : views) {
            var all = new HashSet<Identity>();
            view.hazards().forEach(hazard -> all.add(hazard.checkId()));
            view.inputs().forEach(input -> all.addAll(hazards.getOrDefault(input, Set.of())));
            hazards.put(view.name(), all);
        }
        return hazards;
    }
}
