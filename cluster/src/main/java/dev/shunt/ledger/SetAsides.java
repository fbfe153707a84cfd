package dev.shunt.ledger;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.SetAsidePlanning;
import dev.shunt.planner.wiring.Stores;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The groups of stores that are set aside, oldest first. They lie over whichever dataflow the journal has in force.
 *
 * <p>A group with a freeze is computed up to its point, in a replay too. From there on its stores have no inputs, and
 * the fresh stores that its views read are forked for them. A group without one is not computed or kept at all. A group
 * ends when a migration has replaced or dropped all its stores. One that is {@link Behind} ends when it has caught up, too.
 */
public record SetAsides(List<SetAside> all) {
    static final SetAsides NONE = new SetAsides(List.of());

    /** All that the imported version derives from its tables. */
    static SetAsides after(Step.BeginImport step) {
        List<StoreId> rest = step.journal().live().dataflow().stores().stream()
                .filter(store ->
                        store instanceof Store.Derived && !step.failed().contains(store.id()))
                .map(Store::id)
                .toList();
        return new SetAsides(Stream.of(
                        new SetAside(
                                step.failed(),
                                SetAside.Cause.TOO_LARGE,
                                "it had failed before an upgrade",
                                step.atMillis(),
                                Optional.empty()),
                        new SetAside(
                                rest,
                                SetAside.Cause.IMPORTED,
                                "an upgrade builds all views again",
                                step.atMillis(),
                                Optional.empty()))
                .filter(group -> !group.stores().isEmpty())
                .toList());
    }

    /** What the shards must keep, in place of the journal's dataflow. */
    public Dataflow over(Journal journal) {
        Dataflow planned = journal.dataflow();
        if (all.isEmpty()) {
            return planned;
        }
        Set<StoreId> stopped =
                all.stream().flatMap(group -> group.stores().stream()).collect(Collectors.toSet());
        var behind = new HashMap<StoreId, Behind>();
        Behind.among(all).forEach(group -> group.round().stores().forEach(store -> behind.put(store, group)));
        var stores = new LinkedHashMap<StoreId, Store>();
        Map<StoreId, Store> live = journal.live().dataflow().storesById();
        for (Store store : planned.stores()) {
            if (behind.containsKey(store.id())) {
                stores.put(store.id(), behind.get(store.id()).catchingUp((Store.Derived) store));
            } else if (!stopped.contains(store.id())) {
                stores.put(store.id(), store);
            } else if (live.get(store.id()) instanceof Store.Output) {
                // Nothing could compute again what its subscribers were sent.
                stores.put(store.id(), store.shapeFor(store.id()));
            }
        }
        for (SetAside group : all) {
            group.freeze().ifPresent(freeze -> {
                group.stores().stream()
                        .filter(id -> live.containsKey(id) && !behind.containsKey(id) && !group.isBehind())
                        .forEach(id -> stores.put(id, live.get(id).shapeFor(id)));
                freeze.images()
                        .forEach((origin, image) ->
                                stores.put(image, Stores.imageOf(live.get(origin), freeze.imagedFrom(origin), image)));
            });
        }
        Behind.among(all)
                .forEach(group -> group.imagesAtItsEnd()
                        .forEach((origin, image) -> stores.put(image, Stores.imageOf(live.get(origin), image))));
        return new Dataflow(List.copyOf(stores.values()));
    }

    /** Plans a change that computes nothing from these stores. If there is no change, it builds their views again. */
    public Plan plan(Planner planner, Journal journal, List<SourceFile> desired, PlanOptions options) {
        List<StoreId> rebuilt = nextToBuild(journal).stream()
                .flatMap(group -> group.stores().stream())
                .toList();
        return plan(planner, journal, desired, options, rebuilt);
    }

    /** The same, if it is these stores that are to be built again. */
    public Plan plan(
            Planner planner, Journal journal, List<SourceFile> desired, PlanOptions options, List<StoreId> rebuilt) {
        return FilledColumns.planAround(
                journal.spentSlots(),
                journal.live(),
                live -> new SetAsidePlanning(
                                planner,
                                live,
                                all.stream().map(SetAside::stores).toList())
                        .plan(desired, options, journal.firstFreeNumber(), rebuilt));
    }

    /**
     * The oldest group that is catching up, or else all that have failed. One that is too large must not take others with it,
     * and none waits for a group that somebody's migration is about to replace.
     */
    public List<SetAside> nextToBuild(Journal journal) {
        List<SetAside> read = lacking().withViewsIn(journal.live());
        List<SetAside> catchingUp = read.stream().filter(SetAside::isCatchingUp).toList();
        return catchingUp.stream()
                .filter(group -> !isAboutToBeReplaced(group, journal))
                .findFirst()
                .or(() -> catchingUp.stream().findFirst())
                .map(List::of)
                .orElse(read);
    }

    /** The groups that lack their rows, and so need a migration. */
    public SetAsides lacking() {
        return new SetAsides(all.stream().filter(group -> !group.isBehind()).toList());
    }

    /** Whether somebody's migration changes one of its views, and so will build or drop them, with nothing to wait for. */
    public static boolean isAboutToBeReplaced(SetAside group, Journal journal) {
        List<String> views = Downstream.viewsAndChangelogs(
                group.stores(), journal.live().catalog(), journal.live().dataflow());
        // Views that have failed are tried again and again, which is not worth a hold's work or a place in the queue.
        Set<Long> waiting = group.isCatchingUp() ? journal.awaitingPeople() : Set.of();
        return Stream.concat(
                        journal.running().stream()
                                .map(RunningMigration::migration)
                                .filter(running -> !waiting.contains(running.id()))
                                .map(Migration::claim),
                        journal.queue().entries().stream()
                                .filter(queued -> !waiting.contains(queued.id()))
                                .filter(queued -> !group.isCatchingUp()
                                        || journal.blockersOf(queued.id(), queued.claim())
                                                .isEmpty())
                                .map(QueuedMigration::claim))
                .anyMatch(claim -> !claim.onlyBuildsAgain()
                        && !Collections.disjoint(claim.footprint().changed(), views));
    }

    /** As reads see them: due when the migration that is building their views again is expected to end. */
    public List<SetAside> published(Journal journal) {
        return journal.filling().stream()
                .map(RunningMigration::migration)
                .filter(migration -> all.stream()
                        .flatMap(group -> group.stores().stream())
                        .anyMatch(migration.footprint().readStores()::contains))
                .findFirst()
                .map(migration -> migration.startedAtMillis()
                        + (long) (1000 * migration.estimate().seconds()))
                .map(due -> all.stream()
                        .map(group -> group.with(group.freeze().map(freeze -> freeze.dueAt(due))))
                        .toList())
                .orElse(all);
    }

    /** The others have only stores that are retained for a revert. */
    public List<SetAside> withViewsIn(GraphVersion version) {
        return all.stream()
                .filter(group -> !Downstream.viewsAndChangelogs(group.stores(), version.catalog(), version.dataflow())
                        .isEmpty())
                .toList();
    }

    /** Whether no epoch after that checkpoint computes the store. A replay up to a freeze still does. */
    public boolean spare(StoreId store, Checkpoint checkpoint) {
        return inForceAfter(checkpoint.point()).all.stream()
                .anyMatch(group -> group.stores().contains(store) && !group.isBehind());
    }

    public List<SetAside.Round> rounds() {
        return Behind.among(all).map(Behind::round).toList();
    }

    public boolean isBehind(StoreId store) {
        return Behind.among(all).anyMatch(group -> group.round().stores().contains(store));
    }

    /** The next point at which an epoch must end. */
    Optional<CommitPoint> freezeAfter(CommitPoint point) {
        return all.stream()
                .flatMap(SetAsides::freezesOf)
                .map(Freeze::point)
                .filter(at -> !point.covers(at))
                .min(Comparator.naturalOrder());
    }

    private static Stream<Freeze> freezesOf(SetAside group) {
        return Stream.concat(group.freeze().stream(), group.round().flatMap(SetAside.Round::until).stream());
    }

    /** Those that apply to the writes after the point. */
    SetAsides inForceAfter(CommitPoint point) {
        return new SetAsides(all.stream()
                .filter(group -> group.freeze()
                        .map(freeze -> point.covers(freeze.point()))
                        .orElse(true))
                .map(group -> group.in(group.round()
                        .map(round -> round.endingAt(round.until().filter(end -> point.covers(end.point()))))))
                .toList());
    }

    /**
     * After a heavy write, stores fall behind if they can. If they were behind already, their round ends before that write. If even that
     * has failed, they give up their rows, though not the images.
     */
    SetAsides with(Step.SetAsideStores step, ClusterState state, Optional<FreezePoint> latest) {
        Optional<CommitPoint> freezeAt = latest.filter(at -> at.holdsFor(
                        stoppedBy(step, state.journal()), state.journal().live().catalog()))
                .map(FreezePoint::point);
        List<SetAside> hit = all.stream()
                .filter(group -> !Collections.disjoint(group.stores(), step.stores()))
                .toList();
        boolean mayRun = hit.stream()
                .allMatch(group ->
                        group.round().filter(round -> round.until().isEmpty()).isPresent());
        if (step.keepsRows().isPresent() && mayRun && freezeAt.isPresent()) {
            return leavingBehind(step, state.journal(), freezeAt.get());
        }
        boolean hitsOnlyBehind = step.stores().stream().allMatch(this::isBehind);
        if (hitsOnlyBehind && !hit.isEmpty() && step.cause() == SetAside.Cause.HEAVY_WRITE) {
            return withoutRowsOf(group -> hit.contains(group.group()));
        }
        SetAsides next = adding(step, state, freezeAt);
        if (latest.isPresent() && next.all.size() > all.size()) {
            SetAside added = next.all.getLast();
            next = next.replacing(added, Optional.of(frozenAtTwins(added, latest.get(), state.journal())));
        }
        return next.withoutRowsOf(_ -> false);
    }

    /** The views of a new group that a large load reaches answer as reads last saw them, without the load, until they are built again. */
    private SetAside frozenAtTwins(SetAside group, FreezePoint at, Journal journal) {
        if (group.freeze().isPresent()
                || group.cause() != SetAside.Cause.HEAVY_WRITE
                || at.twins().isEmpty()) {
            return group;
        }
        GraphVersion live = journal.live();
        Freeze freeze = freeze(
                group,
                view -> at.holdsByTwinsFor(view, live.catalog()),
                Optional.of(List.of()),
                live,
                at.point(),
                new AtomicInteger(journal.firstFreeNumber()));
        var twins = new LinkedHashMap<StoreId, StoreId>();
        freeze.images().keySet().stream()
                .filter(at.twins()::containsKey)
                .forEach(store -> twins.put(store, at.twins().get(store)));
        return freeze.views().isEmpty() || !Collections.disjoint(group.stores(), at.ofRebuild())
                ? group
                : group.with(Optional.of(new Freeze(
                        at.point(), freeze.views(), freeze.images(), freeze.dueAtMillis(), Optional.of(twins))));
    }

    /** For a generation that starts at this point. It could not take images of twins again, as those have gone. */
    SetAsides replayedFrom(CommitPoint checkpoint) {
        return new SetAsides(all.stream()
                .map(group -> group.with(group.freeze()
                        .filter(freeze ->
                                freeze.twins().isEmpty() || !freeze.point().covers(checkpoint))))
                .toList());
    }

    /** All below the blamed stores, and the groups that have any of those. */
    private Set<StoreId> stoppedBy(Step.SetAsideStores step, Journal journal) {
        Set<StoreId> below = Downstream.of(blamedBy(step, journal).toList(), journal.possibleDataflows());
        var stopped = new HashSet<>(below);
        all.stream()
                .filter(group -> !Collections.disjoint(group.stores(), below))
                .forEach(group -> stopped.addAll(group.stores()));
        return stopped;
    }

    /** An epoch from before a swap may blame the index that has become a table since. No table can be computed again. */
    private static Stream<StoreId> blamedBy(Step.SetAsideStores step, Journal journal) {
        return step.stores().stream()
                .filter(store -> journal.live().catalog().tables().values().stream()
                        .noneMatch(table -> table.store().id().equals(store)));
    }

    private SetAsides leavingBehind(Step.SetAsideStores step, Journal journal, CommitPoint point) {
        Set<StoreId> taken =
                all.stream().flatMap(group -> group.stores().stream()).collect(Collectors.toSet());
        Set<StoreId> fresh = Downstream.of(
                blamedBy(step, journal).filter(store -> !taken.contains(store)).toList(), journal.possibleDataflows());
        var numbers = new AtomicInteger(journal.firstFreeNumber());
        var groups = new ArrayList<SetAside>();
        for (SetAside group : all) {
            groups.add(group.in(group.round()
                    .map(round -> round.until().isEmpty()
                                    && round.stores().stream()
                                            .anyMatch(store -> fresh.contains(store)
                                                    || step.stores().contains(store))
                            ? round.endingAt(Optional.of(
                                    freeze(group, Optional.of(round.stores()), journal.live(), point, numbers)
                                            .dueAt(step.atMillis())))
                            : round)));
        }
        if (!fresh.isEmpty()) {
            var added =
                    new SetAside(List.copyOf(fresh), step.cause(), step.reason(), step.atMillis(), Optional.empty());
            Set<StoreId> inForce = journal.dataflow().storesById().keySet();
            Optional<List<StoreId>> own = Optional.of(fresh.stream()
                            .filter(store -> inForce.contains(store) && !taken.contains(store))
                            .toList())
                    .filter(stores -> !stores.isEmpty() && Behind.areAsLive(stores, journal));
            groups.add(added.with(Optional.of(freeze(added, own, journal.live(), point, numbers)))
                    .in(own.map(stores -> new SetAside.Round(numbers.getAndIncrement(), stores, Optional.empty()))));
        }
        return new SetAsides(groups).withoutRowsOf(_ -> false);
    }

    /** These are to be built again, and so are all that cannot catch up without some store that is. */
    SetAsides withoutRowsOf(Predicate<Behind> givesUp) {
        return Behind.among(all)
                .filter(behind -> givesUp.test(behind) || dependsOnLostRows(behind))
                .findFirst()
                .map(behind -> replacing(
                                behind.group(), Optional.of(behind.group().in(Optional.empty())))
                        .withoutRowsOf(givesUp))
                .orElse(this);
    }

    private boolean dependsOnLostRows(Behind behind) {
        return all.stream().anyMatch(other -> !other.isBehind() && behind.needsAnyOf(other));
    }

    private SetAsides replacing(SetAside group, Optional<SetAside> next) {
        return new SetAsides(all.stream()
                .flatMap(each -> each.equals(group) ? next.stream() : Stream.of(each))
                .toList());
    }

    /** Empty unless the round is under way, and no source of its stores is behind too. The next could not draw level with that. */
    Optional<Behind> endable(int round) {
        return Behind.among(all)
                .filter(behind -> behind.round().number() == round)
                .filter(behind -> all.stream()
                        .allMatch(other -> other.equals(behind.group())
                                || Collections.disjoint(
                                        other.stores(), behind.round().stores())))
                .findFirst();
    }

    SetAsides afterTheRoundOf(Behind behind, int nextNumber) {
        return replacing(behind.group(), behind.afterItsRound(nextNumber));
    }

    /** After a step that may have changed the dataflow in force. */
    SetAsides outlasting(Journal before, Journal after) {
        if (all.stream().noneMatch(SetAside::isBehind)) {
            return this;
        }
        Dataflow old = before.dataflow();
        Dataflow now = after.dataflow();
        return old.equals(now) ? this : withoutRowsOf(behind -> !behind.outlasts(old, now));
    }

    /**
     * Adds a group, whose images take numbers from the journal's first free one on. If its stores were set aside before,
     * then even the replay up to their freeze has failed, or their rebuild was refused, so it replaces that group.
     */
    private SetAsides adding(Step.SetAsideStores step, ClusterState state, Optional<CommitPoint> freezeAt) {
        Journal journal = state.journal();
        var roots = new LinkedHashSet<>(blamedBy(step, journal).toList());
        var kept = new ArrayList<SetAside>();
        for (SetAside group : all) {
            if (Collections.disjoint(group.stores(), step.stores())) {
                kept.add(group);
            } else {
                roots.addAll(group.stores());
            }
        }
        var added = new SetAside(
                List.copyOf(Downstream.of(roots, journal.possibleDataflows())),
                step.cause(),
                step.reason(),
                step.atMillis(),
                Optional.empty());
        boolean freezes = added.isCatchingUp()
                && step.cause() != SetAside.Cause.OTHER_SEMANTICS
                && kept.size() == all.size()
                && freezeAt.isPresent();
        if (freezes) {
            added = added.with(Optional.of(freeze(
                    added,
                    Optional.empty(),
                    journal.live(),
                    freezeAt.get(),
                    new AtomicInteger(journal.firstFreeNumber()))));
        } else {
            // A replay could not bring these to their freeze without the stores that have just been given up.
            SetAside lost = added;
            kept.replaceAll(group -> group.freeze()
                            .filter(freeze ->
                                    freeze.point().covers(state.checkpoint().point())
                                            && !Collections.disjoint(storesOf(group), lost.stores()))
                            .isPresent()
                    ? group.with(Optional.empty())
                    : group);
        }
        kept.add(added);
        return new SetAsides(List.copyOf(kept));
    }

    /**
     * Adds the stores that a rebuild had stopped, when that goes back to the queue. With its freeze, the views go on answering where they
     * stand, unless they need a store of another group.
     */
    SetAsides withStopped(Step.SetAsideStores step, ClusterState state, Optional<Freeze> ofRebuild) {
        var groups = new ArrayList<>(adding(step, state, Optional.empty()).all);
        if (ofRebuild.isPresent() && groups.size() > all.size()) {
            Freeze freeze = ofRebuild.get();
            SetAside added = groups.removeLast();
            Catalog catalog = state.journal().live().catalog();
            Set<StoreId> lost =
                    groups.stream().flatMap(group -> group.stores().stream()).collect(Collectors.toSet());
            List<String> views = Downstream.views(added.stores(), catalog).stream()
                    .filter(freeze.views()::contains)
                    .filter(name -> {
                        Catalog.Readable view = catalog.relations().get(name);
                        return Stream.concat(view.stores(), catalog.clockStoresOf(view))
                                .noneMatch(lost::contains);
                    })
                    .toList();
            var images = new LinkedHashMap<>(freeze.images());
            images.keySet().removeAll(lost);
            groups.add(added.with(Optional.of(new Freeze(freeze.point(), views, images, freeze.dueAtMillis()))));
        }
        return new SetAsides(List.copyOf(groups)).withoutRowsOf(_ -> false);
    }

    /** How many numbers the groups have taken from this one on, for images and rounds. */
    int numbersFrom(int first) {
        return (int) Stream.concat(
                        all.stream()
                                .flatMap(SetAsides::freezesOf)
                                .flatMap(freeze -> freeze.images().values().stream())
                                .map(StoreId::number),
                        Behind.among(all).map(behind -> behind.round().number()))
                .filter(number -> number >= first)
                .count();
    }

    /** Whether shards that have come to this point have passed one at which they must stop, and have not been told to. */
    boolean stopsBefore(CommitPoint point, SetAsides earlier) {
        return all.stream()
                .flatMap(SetAsides::freezesOf)
                .filter(freeze ->
                        earlier.all.stream().flatMap(SetAsides::freezesOf).noneMatch(freeze::equals))
                .anyMatch(freeze -> !freeze.point().covers(point));
    }

    /** After a swap, a release or a rollback. A view stays readable at its freeze only if it is read just as it was before. */
    SetAsides after(GraphVersion before, Journal journal) {
        if (all.isEmpty()) {
            return this;
        }
        Set<StoreId> existing = journal.possibleDataflows().stream()
                .flatMap(dataflow -> dataflow.stores().stream())
                .map(Store::id)
                .collect(Collectors.toSet());
        Set<StoreId> live = journal.live().dataflow().storesById().keySet();
        UnaryOperator<Freeze> carry = freeze -> carriedOver(freeze, before, journal.live());
        return new SetAsides(all.stream()
                .filter(group -> group.stores().stream()
                        .anyMatch(journal.inTransition().isEmpty() ? live::contains : existing::contains))
                .map(group -> group.with(group.freeze().map(carry))
                        .in(group.round()
                                .map(round -> round.endingAt(round.until().map(carry)))))
                .toList());
    }

    private static Freeze carriedOver(Freeze freeze, GraphVersion before, GraphVersion now) {
        Map<StoreId, Store> storesBefore = before.dataflow().storesById();
        Map<StoreId, Store> storesNow = now.dataflow().storesById();
        List<String> views = freeze.views().stream()
                .filter(view -> before.catalog()
                        .relations()
                        .get(view)
                        .equals(now.catalog().relations().get(view)))
                .filter(view -> now.catalog()
                        .relations()
                        .get(view)
                        .stores()
                        .allMatch(id -> storesBefore
                                .get(id)
                                .shapeFor(id)
                                .equals(storesNow.get(id).shapeFor(id))))
                .toList();
        var images = new LinkedHashMap<>(freeze.images());
        images.keySet().retainAll(storesNow.keySet());
        return new Freeze(freeze.point(), views, images, freeze.dueAtMillis(), freeze.twins());
    }

    private Freeze freeze(
            SetAside group,
            Optional<List<StoreId>> catchingUp,
            GraphVersion live,
            CommitPoint point,
            AtomicInteger numbers) {
        return freeze(group, _ -> true, catchingUp, live, point, numbers);
    }

    /**
     * Of those wanted views that no other group has stopped before.
     *
     * @param catchingUp the stores that are to move on, and so need images of themselves and of their sources
     */
    private Freeze freeze(
            SetAside group,
            Predicate<String> wanted,
            Optional<List<StoreId>> catchingUp,
            GraphVersion live,
            CommitPoint point,
            AtomicInteger numbers) {
        List<SetAside> others =
                all.stream().filter(other -> !other.equals(group)).toList();
        var views = new ArrayList<String>();
        var images = new LinkedHashMap<StoreId, StoreId>();
        Consumer<StoreId> addImage =
                store -> images.computeIfAbsent(store, _ -> new StoreId(numbers.getAndIncrement()));
        for (String name : Downstream.views(group.stores(), live.catalog())) {
            Catalog.Readable view = live.catalog().relations().get(name);
            if (wanted.test(name) && others.stream().noneMatch(other -> other.affects(view))) {
                views.add(name);
                Stream<StoreId> clock = live.catalog()
                        .clockStoresOf(view)
                        .filter(store -> others.stream()
                                .noneMatch(other -> other.stores().contains(store)));
                Stream.concat(view.stores(), clock)
                        .filter(store ->
                                catchingUp.isPresent() || !group.stores().contains(store))
                        .forEach(addImage);
            }
        }
        catchingUp.ifPresent(stores -> Behind.sourcesOf(stores, live.dataflow()).forEach(addImage));
        return new Freeze(point, List.copyOf(views), images, group.sinceMillis());
    }

    private static List<StoreId> storesOf(SetAside group) {
        return Lists.concatenate(
                group.stores(),
                List.copyOf(group.freeze().orElseThrow().images().keySet()));
    }
}
