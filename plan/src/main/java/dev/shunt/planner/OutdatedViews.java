package dev.shunt.planner;

import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What was planned under other semantics in a way that it would not be now. It is found by planning the
 * same text again, with none of the {@link SettledViews}.
 *
 * <p>Such a view may stay in use until it is replaced if its rows are proved right: it has the normal form that this release
 * gives its text, with or without the guards against failures. Its checks may differ, as those decide only whether it fails on
 * rows that SQL leaves open, unless it is one of the {@link UncheckedViews}.
 *
 * @param doubtful the views that lack this proof
 * @param unchecked those of them that may lack a check, as then does any view that reads one
 * @param stores theirs, which must not be used any more
 */
public record OutdatedViews(List<String> views, List<String> doubtful, Set<String> unchecked, Set<StoreId> stores) {
    public static final OutdatedViews NONE = new OutdatedViews(List.of(), List.of(), Set.of(), Set.of());

    /** A version's own text is planned again only with these. Nothing was edited, so nothing is refreshed for that. */
    public static final PlanOptions OPTIONS = new PlanOptions(true, false, false, Optional.empty());

    public static OutdatedViews of(GraphVersion version, Planner planner, int firstFreeNumber) {
        Plan plan = planner.plan(version, version.sources(), OPTIONS, firstFreeNumber);
        List<String> views = plan.tables().stream()
                .map(TableChange::name)
                .filter(version.views()::containsKey)
                .toList();
        if (views.isEmpty()) {
            return NONE;
        }
        var otherwise = new ArrayList<>(views);
        otherwise.removeIf(view -> hasOneForm(view, version, plan.next()));
        Optional<UnguardedPlan> unguarded = UnguardedPlan.of(version, planner.read(version.sources()), firstFreeNumber);
        unguarded.ifPresent(plain -> otherwise.removeIf(view -> hasOneForm(view, version, plain.next())));
        Set<String> unchecked = UncheckedViews.of(views, version, plan.next(), unguarded);
        List<String> doubtful = version.views().keySet().stream()
                .filter(view -> otherwise.contains(view) || unchecked.contains(view))
                .sorted()
                .toList();
        var stores = new LinkedHashSet<StoreId>();
        doubtful.forEach(view -> stores.addAll(storesToStop(view, doubtful, version, plan.next())));
        return new OutdatedViews(views, doubtful, unchecked, stores);
    }

    /** For a version whose planner is known to give right rows. All stay in use until they are replaced. */
    public OutdatedViews trusted() {
        return new OutdatedViews(views, List.of(), Set.of(), Set.of());
    }

    /** The doubtful ones as they are in the version in which they were found. */
    public List<DoubtfulView> formsIn(GraphVersion version) {
        return doubtful.stream()
                .map(view -> new DoubtfulView(view, DoubtfulView.Form.of(view, version), unchecked.contains(view)))
                .toList();
    }

    /** Those that it would no longer read. If it only reads them wrongly, then those that no other view needs. */
    private static List<StoreId> storesToStop(
            String view, List<String> doubtful, GraphVersion live, GraphVersion next) {
        Map<StoreId, Store> all = live.dataflow().storesById();
        Catalog.Readable planned = next.catalog().relations().get(view);
        List<StoreId> read = live.catalog()
                .relations()
                .get(view)
                .stores()
                .filter(store -> all.get(store) instanceof Store.Derived)
                .toList();
        List<StoreId> dropped = read.stream()
                .filter(store -> planned == null || planned.stores().noneMatch(store::equals))
                .toList();
        return !dropped.isEmpty()
                ? dropped
                : read.stream()
                        .filter(store -> doubtful.containsAll(Downstream.views(
                                Downstream.of(List.of(store), List.of(live.dataflow())), live.catalog())))
                        .toList();
    }

    static boolean hasOneForm(String view, GraphVersion one, GraphVersion other) {
        return one.views().get(view).equals(other.views().get(view))
                && DoubtfulView.Form.of(view, one)
                        .types()
                        .equals(DoubtfulView.Form.of(view, other).types());
    }

    /** Before semantics were recorded, a patch could leave rows that differed only in padding. Nothing says if one did. */
    public static List<StoreId> perhapsPatchedWrongly(GraphVersion version) {
        return version.dataflow().stores().stream()
                .filter(store -> version.number() > 1 && hasColumnOf(store, Type.Kind.CHAR))
                .map(Store::id)
                .toList();
    }

    /** The same for a migration that is still running, whose version may be the first with a patch. */
    public static boolean perhapsPatchesWrongly(Plan plan) {
        return plan.transition().stores().stream()
                .anyMatch(store -> store instanceof Store.Derived derived
                        && derived.forkOf().isPresent()
                        && hasColumnOf(store, Type.Kind.CHAR));
    }

    static boolean hasColumnOf(Store store, Type.Kind kind) {
        return store instanceof Store.Derived derived
                && derived.inputs().stream()
                        .flatMap(input -> input.flow().columns().stream())
                        .anyMatch(column -> column.type().kind() == kind);
    }
}
