package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.MisplannedStores;
import dev.shunt.dataflow.Semantics;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Restart;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.planner.Downstream;
import dev.shunt.protocol.ToWorker;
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
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees to it that no store is kept under other {@link Semantics} than built it.
 *
 * <p>A new coordinator first adopts its own: it sets aside whatever those in the ledger may have computed differently, with
 * the {@link MisplannedStores}, and then records its own in their place. After that, whatever some shard's leader would compute differently stays set aside
 * until the nodes agree.
 */
public final class SemanticsKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(SemanticsKeeper.class);

    private enum Dispute {
        WITH_THE_LEDGER("it was computed by another release, or with other rules for its time zone"),
        AMONG_LEADERS("the nodes run different releases, or have different rules for its time zone");

        private final String reason;

        Dispute(String reason) {
            this.reason = reason;
        }
    }

    /** {@code differing} is empty if the process has this one's semantics. */
    private record Answer(long incarnation, Optional<Semantics> differing) {}

    private final LeaderTerm term;
    private final Roster roster;
    private final Map<NodeId, Answer> answers = new HashMap<>();
    private final Set<NodeId> beingAsked = new HashSet<>();
    private final Semantics own = Semantics.ofThisProcess();
    private boolean busy;
    private boolean adopted;
    private boolean disputed;
    private boolean leadersAgree;

    public SemanticsKeeper(LeaderTerm term, Roster roster) {
        this.term = term;
        this.roster = roster;
    }

    /** Until then, nothing may be computed or built. */
    public boolean isAdopted() {
        return adopted;
    }

    /** Whether some views are set aside that could not be built again by the nodes as they are. */
    public boolean isDisputed() {
        return disputed;
    }

    /** Whether a migration that was put back in the queue would only be put back again. */
    public boolean holdsBack(Restart restart) {
        return !leadersAgree && restart.awaitsAgreement();
    }

    public void review() {
        // A node of 0.5 that is asked turns to these semantics, so the stores that they change are set aside
        // first.
        if (adopted
                || term.ledger()
                        .semantics()
                        .filter(logged -> own.plansUnlike(logged.semantics()))
                        .isEmpty()) {
            roster.reports().keySet().stream()
                    .filter(node -> !hasAnswered(node))
                    .forEach(this::ask);
        }
        if (!busy && !adopted) {
            adopt();
        }
    }

    /** A ledger that has none has had nothing computed. */
    private void adopt() {
        Optional<Step.AdoptSemantics> logged = term.ledger().semantics();
        Semantics before = logged.map(Step.AdoptSemantics::semantics).orElse(own);
        boolean ofOtherVersion = before.version() != own.version();
        Set<StoreId> unsound = storesInForce(MisplannedStores::in);
        if (!before.equals(own)) {
            unsound.addAll(disputedWith(before));
        }
        if (!isRidOf(unsound, ofOtherVersion, Dispute.WITH_THE_LEDGER)) {
            return;
        }
        if (logged.isPresent() && before.equals(own)) {
            adopted = true;
        } else {
            append(new Step.AdoptSemantics(
                    own,
                    ofOtherVersion
                            || (own.plansUnlike(before)
                                    && term.state().journal().lastMigration() > 0)
                            || logged.filter(Step.AdoptSemantics::inheritsPlans).isPresent()));
        }
    }

    /** Whether these nodes may compute the dataflow that is in force. If not, it takes a step toward that. */
    boolean admits(Collection<NodeId> leaders) {
        if (busy || !adopted || !leaders.stream().allMatch(this::hasAnswered)) {
            return false;
        }
        List<Semantics> others = leaders.stream()
                .flatMap(node -> answers.get(node).differing.stream())
                .distinct()
                .toList();
        var stores = new LinkedHashSet<StoreId>();
        others.forEach(other -> stores.addAll(disputedWith(other)));
        disputed = !stores.isEmpty();
        leadersAgree = others.isEmpty();
        return isRidOf(stores, false, Dispute.AMONG_LEADERS);
    }

    private Set<StoreId> disputedWith(Semantics other) {
        return storesInForce(dataflow -> own.disputedWith(other, dataflow));
    }

    private Set<StoreId> storesInForce(Function<Dataflow, List<StoreId>> choice) {
        Journal journal = term.state().journal();
        var stores = new LinkedHashSet<>(choice.apply(journal.live().dataflow()));
        stores.addAll(choice.apply(journal.dataflow()));
        return stores;
    }

    /**
     * Whether the stores are computed no more, and nothing is built on them. If not, it appends the next step to that end.
     *
     * @param allPlans whether migrations that use none of them must be planned again too
     */
    private boolean isRidOf(Set<StoreId> stores, boolean allPlans, Dispute dispute) {
        if (stores.isEmpty() && !allPlans) {
            return true;
        }
        Journal journal = term.state().journal();
        List<StoreId> built = builtOn(stores, journal);
        long now = term.loop().wallMillis();
        for (RunningMigration current : journal.inTransition()) {
            long id = current.migration().id();
            if (!current.isUndoing()
                    && (allPlans || built.stream().anyMatch(current.migration().footprint()::owns))) {
                String reason = "a view could not be built, because " + dispute.reason;
                append(
                        current.canBeRequeued()
                                ? new Step.Requeue(
                                        id, "it begins again, as " + reason, dispute == Dispute.AMONG_LEADERS, now)
                                : new Step.RollBack(id, reason, now));
                return false;
            }
        }
        // A group with a freeze is still computed up to that, in a replay. Setting it aside again takes the freeze
        // away.
        var left = new LinkedHashSet<>(stores);
        term.ledger().setAside().all().stream()
                .filter(group -> group.isCatchingUp() && group.freeze().isEmpty())
                .forEach(group -> group.stores().forEach(left::remove));
        if (!left.isEmpty()) {
            LOG.warn(
                    "setting aside the views {}, each because {}",
                    Downstream.views(
                            Downstream.of(left, List.of(journal.dataflow())),
                            journal.live().catalog()),
                    dispute.reason);
            append(new Step.SetAsideStores(List.copyOf(left), SetAside.Cause.OTHER_SEMANTICS, dispute.reason, now));
        }
        return left.isEmpty();
    }

    /** Those of the stores and their readers that are not live, or not as they are. */
    private static List<StoreId> builtOn(Collection<StoreId> stores, Journal journal) {
        Map<StoreId, Store> live = journal.live().dataflow().storesById();
        Map<StoreId, Store> planned = journal.dataflow().storesById();
        return Downstream.of(stores, List.of(journal.dataflow())).stream()
                .filter(store -> !Objects.equals(live.get(store), planned.get(store)))
                .toList();
    }

    private void append(Step step) {
        busy = true;
        term.afterwards(term.append(step), () -> busy = false);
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
        term.await(
                term.transport().call(node, ToWorker.SEMANTICS, fence),
                semantics -> {
                    beingAsked.remove(node);
                    answers.put(
                            node,
                            new Answer(
                                    fence.incarnation(), Optional.of(semantics).filter(its -> !its.equals(own))));
                },
                _ -> term.loop().schedule(LeaderTerm.TICK, () -> beingAsked.remove(node)));
    }
}
