package dev.shunt.coordinator.epoch;

import dev.shunt.change.TableChange;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Semantics;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Restart;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.SemanticsNote;
import dev.shunt.ledger.Step;
import dev.shunt.planner.DoubtfulView;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.OutdatedViews;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.Format;
import dev.shunt.topology.NodeId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees to it that no store is kept under other {@link Semantics} than built it.
 *
 * <p>A new coordinator first adopts its own: it sets aside whatever those in the ledger may have computed differently, and
 * then records its own in their place. At feature level 1 it can only leave a {@link SemanticsNote}, and
 * assumes the worst if it finds none.
 * A view that they have only planned differently stays live, and is its {@link Inheritance}.
 * After that, whatever some shard's leader would compute differently stays set aside until the nodes agree.
 */
public final class SemanticsKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(SemanticsKeeper.class);
    private static final String CHANGED = "it was computed by another release, or with other rules for its time zone";
    private static final String MIXED = "the nodes run different releases, or have different rules for its time zone";

    private static final String AGAIN = "it begins again, as a view could not be built, because ";

    /** What other semantics have planned: live views that would now be planned otherwise, and any running migration. */
    public record Inheritance(OutdatedViews live, Set<Long> migrations) {}

    /** {@code differing} is empty if the process has this one's semantics. */
    private record Answer(long incarnation, Optional<Semantics> differing) {}

    /** Of the journal as it was at one revision. */
    private record Outdated(
            long revision,
            OutdatedViews live,
            Set<Long> migrations,
            Set<DoubtfulView> doubtful,
            Set<StoreId> crossed) {}

    private final LeaderTerm term;
    private final Roster roster;
    private final Planner planner;
    private final Semantics own = Semantics.ofThisProcess();
    private final Map<NodeId, Answer> answers = new HashMap<>();
    private final Set<NodeId> beingAsked = new HashSet<>();
    private Optional<Outdated> outdated = Optional.empty();
    private Optional<Inheritance> inheritance = Optional.empty();
    private Optional<Semantics> recorded = Optional.empty();
    private Optional<String> refusedReplacement = Optional.empty();
    /** Read while plans are made. */
    private volatile List<Semantics> ofOtherLeaders = List.of();

    private boolean busy;
    private boolean adopted;
    private boolean disputed;
    private boolean leadersAgree;

    public SemanticsKeeper(LeaderTerm term, Roster roster, Planner planner) {
        this.term = term;
        this.roster = roster;
        this.planner = planner;
    }

    /** Until then, nothing may be computed or built. */
    public boolean isAdopted() {
        return adopted && (recorded.isPresent() || !canRecord());
    }

    /** Whether some views are set aside that could not be built again by the nodes as they are. */
    public boolean isDisputed() {
        return disputed;
    }

    /** Whether a migration that was put back in the queue would only be put back again. */
    public boolean holdsBack(Restart restart) {
        return !leadersAgree && restart.reason().equals(AGAIN + MIXED);
    }

    public void review() {
        roster.reports().keySet().stream().filter(node -> !hasAnswered(node)).forEach(this::ask);
        if (!busy && !adopted) {
            adopt();
        }
        Optional<Semantics> due = Optional.of(inheritance.isPresent() ? own.inheritingPlans() : own);
        if (!busy && adopted && !recorded.equals(due) && canRecord()) {
            busy = true;
            term.afterwards(term.append(new Step.AdoptSemantics(due.get())), () -> {
                busy = false;
                noteRecorded();
            });
        }
    }

    /** A note says nothing of plans, and an earlier release may have begun a wrong patch since, without publishing anything. */
    private Semantics earlier(Journal journal) {
        Semantics logged = term.ledger().semantics();
        boolean isNoted = logged.equals(Semantics.UNRECORDED)
                && SemanticsNote.holdsIn(term.state())
                && journal.inTransition().stream()
                        .map(RunningMigration::plan)
                        .filter(plan -> !SemanticsNote.knowsOf(plan, term.state()))
                        .noneMatch(plan -> OutdatedViews.perhapsPatchesWrongly(plan)
                                || !OutdatedViews.perhapsPatchedWrongly(journal.live())
                                        .isEmpty());
        return isNoted ? own.inheritingPlans() : logged;
    }

    private void noteRecorded() {
        recorded = Optional.of(term.ledger().semantics())
                .filter(logged -> logged.equals(own) || logged.equals(own.inheritingPlans()));
    }

    /** Whether these nodes may compute the dataflow that is in force. If not, it takes a step toward that. */
    boolean admits(Collection<NodeId> leaders) {
        if (busy || !isAdopted() || !leaders.stream().allMatch(this::hasAnswered)) {
            return false;
        }
        var stores = new LinkedHashSet<StoreId>();
        ofOtherLeaders = leaders.stream()
                .flatMap(node -> answers.get(node).differing.stream())
                .distinct()
                .toList();
        ofOtherLeaders.forEach(other -> stores.addAll(disputedWith(other)));
        disputed = !stores.isEmpty();
        leadersAgree =
                leaders.stream().allMatch(node -> answers.get(node).differing.isEmpty());
        return isRidOf(stores, Set.of(), MIXED);
    }

    /** Present if the plan would be rolled back at once, as the first feature level cannot make it wait. Safe from any thread. */
    public Optional<String> refusal(Plan plan, GraphVersion live) {
        Dataflow transition = plan.transition();
        boolean wouldBeRolledBack = !canRecord()
                && ofOtherLeaders.stream()
                        .anyMatch(other -> !builtOn(own.disputedWith(other, transition), live, transition)
                                .isEmpty());
        return wouldBeRolledBack
                ? Optional.of("A view could not be built, because " + MIXED
                        + ". Nothing was changed.\nApply it again once all nodes run the new release.")
                : Optional.empty();
    }

    /** Those of the stores and their readers that are not live, or not as they are. */
    private static List<StoreId> builtOn(Collection<StoreId> stores, GraphVersion version, Dataflow dataflow) {
        Map<StoreId, Store> live = version.dataflow().storesById();
        Map<StoreId, Store> planned = dataflow.storesById();
        return Downstream.of(stores, List.of(dataflow)).stream()
                .filter(store -> !Objects.equals(live.get(store), planned.get(store)))
                .toList();
    }

    private boolean canRecord() {
        return term.shape().featureLevel() > Format.FIRST_FEATURE_LEVEL;
    }

    private void adopt() {
        Journal journal = term.state().journal();
        Semantics before = earlier(journal);
        noteRecorded();
        if (before.equals(own) || journal.lastMigration() == 0) {
            adopted = true;
        } else if (outdated.isPresent() && outdated.get().revision == journal.revision()) {
            Set<StoreId> stores = disputedWith(before);
            stores.addAll(outdated.get().live.stores());
            stores.addAll(outdated.get().crossed);
            var migrations = new HashSet<>(outdated.get().migrations);
            if (before.equals(Semantics.UNRECORDED)) {
                journal.inTransition().stream()
                        .filter(current -> OutdatedViews.perhapsPatchesWrongly(current.plan()))
                        .forEach(current -> migrations.add(current.migration().id()));
                stores.addAll(OutdatedViews.perhapsPatchedWrongly(journal.live()));
            }
            adopted = isRidOf(stores, migrations, CHANGED);
            var found = new Inheritance(
                    outdated.get().live,
                    journal.running().stream()
                            .map(current -> current.migration().id())
                            .collect(Collectors.toSet()));
            inheritance = Optional.of(found)
                    .filter(_ -> adopted && !(found.live.views().isEmpty() && found.migrations.isEmpty()));
        } else {
            busy = true;
            var crossings = new Crossings(term.ledger().semantics(), term.state(), planner);
            term.await(
                    term.inBackground(() -> findOutdated(journal, before.equals(own.withFirstPlanner()), crossings)),
                    found -> {
                        busy = false;
                        outdated = Optional.of(found);
                    },
                    _ -> busy = false);
        }
    }

    /** Present until all of it has been planned again. The ledger says so too, for the next coordinator. */
    public Optional<Inheritance> inheritance() {
        return inheritance;
    }

    /** They must not be read, also if no store of theirs could be set aside. A later version may have them still. */
    public Set<DoubtfulView> doubtful() {
        return outdated.filter(_ -> inheritance.isPresent())
                .map(Outdated::doubtful)
                .orElse(Set.of());
    }

    /** Why the last attempt to replace the doubtful views did not begin. */
    public Optional<String> refusedReplacement() {
        return refusedReplacement;
    }

    public void triedToReplace(Optional<String> refusal) {
        refusedReplacement = refusal;
    }

    public void plannedAgain() {
        inheritance = Optional.empty();
    }

    private Outdated findOutdated(Journal journal, boolean trusted, Crossings crossings) {
        Crossings.Found crossed = crossings.find();
        var migrations = new HashSet<>(crossed.migrations());
        var doubtful = new LinkedHashSet<DoubtfulView>();
        OutdatedViews live = examine(journal.live(), journal, trusted, doubtful);
        for (RunningMigration current : journal.running()) {
            if (current.swapped()) {
                continue;
            }
            List<String> views =
                    examine(current.plan().next(), journal, trusted, doubtful).doubtful();
            current.plan()
                    .rebuild()
                    .ifPresent(rebuild -> examine(rebuild.restoration().next(), journal, trusted, doubtful));
            if (journal.inTransition().contains(current)
                    && current.plan().tables().stream().map(TableChange::name).anyMatch(views::contains)) {
                migrations.add(current.migration().id());
            }
        }
        return new Outdated(journal.revision(), live, migrations, doubtful, crossed.stores());
    }

    private OutdatedViews examine(GraphVersion version, Journal journal, boolean trusted, Set<DoubtfulView> doubtful) {
        OutdatedViews found = trusted ? outdatedIn(version, journal).trusted() : outdatedIn(version, journal);
        doubtful.addAll(found.formsIn(version));
        return found;
    }

    /** Slow, and safe from any thread. */
    public OutdatedViews outdatedIn(GraphVersion version, Journal journal) {
        try {
            return OutdatedViews.of(version, planner, journal.firstFreeNumber());
        } catch (RuntimeException failure) {
            LOG.warn(
                    "this release cannot plan version {}, so its views stay as they were planned",
                    version.number(),
                    failure);
            return OutdatedViews.NONE;
        }
    }

    private Set<StoreId> disputedWith(Semantics other) {
        Journal journal = term.state().journal();
        var stores = new LinkedHashSet<>(own.disputedWith(other, journal.live().dataflow()));
        stores.addAll(own.disputedWith(other, journal.dataflow()));
        return stores;
    }

    /** Whether the stores are computed no more, and nothing is built on them. If not, it appends the next step to that end. */
    private boolean isRidOf(Set<StoreId> stores, Set<Long> migrations, String reason) {
        if (stores.isEmpty() && migrations.isEmpty()) {
            return true;
        }
        Journal journal = term.state().journal();
        Dataflow dataflow = journal.dataflow();
        List<StoreId> built = builtOn(stores, journal.live(), dataflow);
        long now = term.loop().wallMillis();
        for (RunningMigration current : journal.inTransition()) {
            long id = current.migration().id();
            if (!current.isUndoing()
                    && (migrations.contains(id)
                            || built.stream().anyMatch(current.migration().footprint()::owns))) {
                var again = new Step.Requeue(id, AGAIN + reason, now);
                return append(
                        current.canBeRequeued() && term.tooNew(again).isEmpty()
                                ? again
                                : new Step.RollBack(id, "a view could not be built, because " + reason, now));
            }
        }
        // A group with a freeze is still computed up to that, in a replay. Setting it aside again takes the freeze
        // away.
        var left = new LinkedHashSet<>(stores);
        term.ledger().setAside().all().stream()
                .filter(group -> group.isCatchingUp() && group.freeze().isEmpty())
                .forEach(group -> group.stores().forEach(left::remove));
        if (left.isEmpty()) {
            return true;
        }
        LOG.warn(
                "setting aside the views {}, each because {}",
                Downstream.views(
                        Downstream.of(left, List.of(dataflow)), journal.live().catalog()),
                reason);
        return append(new Step.SetAsideStores(List.copyOf(left), SetAside.Cause.HEAVY_WRITE, reason, now));
    }

    private boolean append(Step step) {
        busy = true;
        term.afterwards(term.append(step), () -> busy = false);
        return false;
    }

    private boolean hasAnswered(NodeId node) {
        return answers.containsKey(node)
                && roster.reports().containsKey(node)
                && answers.get(node).incarnation == roster.fence(node).incarnation();
    }

    private void ask(NodeId node) {
        if (!beingAsked.add(node)) {
            return;
        }
        ToWorker.Fence fence = roster.fence(node);
        CompletableFuture<Boolean> isTooOldToSay = canRecord()
                ? CompletableFuture.completedFuture(false)
                : term.transport()
                        .call(node, ToWorker.FEATURE_LEVEL, null)
                        .handle((level, _) -> Objects.equals(level, Format.FIRST_FEATURE_LEVEL));
        term.await(
                isTooOldToSay.thenCompose(old -> old
                        ? CompletableFuture.completedFuture(Semantics.UNRECORDED)
                        : term.transport().call(node, ToWorker.SEMANTICS, fence)),
                semantics -> {
                    beingAsked.remove(node);
                    answers.put(
                            node,
                            new Answer(
                                    fence.incarnation(),
                                    Optional.of(semantics).filter(its -> !its.equals(own.withoutPlanner()))));
                },
                _ -> term.loop().schedule(LeaderTerm.TICK, () -> beingAsked.remove(node)));
    }
}
