package dev.shunt.coordinator.epoch;

import dev.shunt.change.Phase;
import dev.shunt.change.TableChange;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.ledger.Verdict;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.loop.Futures;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.protocol.EpochFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Sees to it that an epoch which failed is not simply run again, to fail in the same way. It tries in turn: shorter
 * epochs, rolling back the migration whose stores are to blame, and setting the live ones aside.
 *
 * <p>A node that dies or hangs in an epoch blames no store. So if no epoch can finish while a migration waits, the
 * stores that only its views need are set aside too, and dropping or redefining a view always works.
 */
final class EpochFailureHandler {
    private static final Logger LOG = LoggerFactory.getLogger(EpochFailureHandler.class);

    /** An epoch that had too much to do is run again in so many parts, in case it was only too long. */
    private static final int PARTS = 16;

    /** Each try costs a replay, so a part with no more transactions than this is not split again. */
    private static final int FEW_TRANSACTIONS = 64;

    /** Faults of nodes must not be taken for a stall: it is this long without a publication, though epochs are tried. */
    private static final Duration STALL = Duration.ofSeconds(30);

    private static final int FAILED_EPOCHS_OF_A_STALL = 5;

    /**
     * If the coordinators die too, none sees that many epochs fail. The log shows only that generations were started, as
     * they also are while nodes keep failing for other reasons, so far more of that is needed.
     */
    private static final Duration UNSEEN_STALL = Duration.ofMinutes(2);

    private static final int GENERATIONS_OF_AN_UNSEEN_STALL = 15;

    private record Epoch(CommitPoint from, CommitPoint to, Duration startedAt) {
        long transactions() {
            return to.position() - from.position();
        }
    }

    private record Split(CommitPoint until, long transactionsEach) {}

    private final LeaderTerm term;
    private Optional<Epoch> running = Optional.empty();
    private Split split = new Split(CommitPoint.START, 1);
    private Optional<String> unexplainedError = Optional.empty();

    /** How many generations in a row this coordinator has seen end in an epoch, with nothing published. */
    private int failedEpochs;

    /** The last generation ended for want of nodes, which is no fault of any view. */
    private boolean lackedNodes;

    private final Set<Long> stalled = new HashSet<>();

    EpochFailureHandler(LeaderTerm term) {
        this.term = term;
    }

    void epochStarted(CommitPoint from, CommitPoint to) {
        running = Optional.of(new Epoch(from, to, term.loop().now()));
    }

    void epochEnded() {
        running = Optional.empty();
        if (generationsSincePublication() == 0) {
            unexplainedError = Optional.empty();
        }
    }

    /** How far the epoch that starts at this point may go. */
    CommitPoint latestEndAfter(CommitPoint point) {
        CommitPoint committed = term.ledger().committed();
        return point.covers(split.until)
                ? committed
                : new CommitPoint(Math.min(committed.position(), point.position() + split.transactionsEach));
    }

    /** An internal error that stops every view, as it is not that of any store. */
    Optional<String> unexplainedError() {
        return unexplainedError;
    }

    /** The next generation should wait for the result. */
    CompletableFuture<?> generationEnded(GenerationWorkers workers) {
        Optional<EpochFailure> failure = workers.epochFailure();
        Optional<Epoch> last = running;
        running = Optional.empty();
        lackedNodes = workers.lackedNodes();
        failedEpochs = last.isEmpty() || lackedNodes || generationsSincePublication() == 0 ? 0 : failedEpochs + 1;
        if (failure.isEmpty() || last.isEmpty() || (failure.get().error().isEmpty() && split(last.get()))) {
            return CompletableFuture.completedFuture(null);
        }
        List<StoreId> stores = failure.get().stores();
        Optional<String> error = failure.get().error();
        String reason = error.map(text -> "of an internal error: " + text)
                .orElseGet(() -> "a write just before commit point %d changes too many of its rows at once"
                        .formatted(last.get().to.position()));
        if (stores.isEmpty()) {
            LOG.error("no epoch can finish, because {}", reason);
            unexplainedError = error;
            return rollBack(term.state().journal().inTransition(), _ -> "an epoch failed because " + reason);
        }
        return blame(stores, error.isPresent() ? SetAside.Cause.INTERNAL_ERROR : SetAside.Cause.HEAVY_WRITE, reason);
    }

    /** Call it with every review. */
    void watchForStall() {
        Journal journal = term.state().journal();
        Optional<RunningMigration> waiting = journal.running().stream()
                .filter(current -> !stalled.contains(current.migration().id()) && current.phase() != Phase.HELD)
                .filter(this::isStalled)
                .findFirst();
        if (waiting.isEmpty()) {
            return;
        }
        long migration = waiting.get().migration().id();
        stalled.add(migration);
        List<String> replaced = waiting.get().swapped()
                ? List.of()
                : waiting.get().migration().plan().tables().stream()
                        .map(TableChange::name)
                        .toList();
        var stores = new ArrayList<>(Downstream.neededOnlyBy(replaced, journal.live()));
        term.ledger().setAside().all().forEach(group -> stores.removeAll(group.stores()));
        if (!stores.isEmpty()) {
            String reason = "no epoch could finish while migration %d waited to replace it".formatted(migration);
            term.afterwards(
                    rollBack(
                            buildingOn(stores),
                            _ -> "no epoch could finish; its views are set aside, so apply it again"),
                    () -> {});
            term.afterwards(setAside(stores, SetAside.Cause.INTERNAL_ERROR, reason), () -> {});
        }
    }

    private boolean isStalled(RunningMigration waiting) {
        long millis = term.loop().wallMillis()
                - Math.max(waiting.migration().startedAtMillis(), term.ledger().publishedAtMillis());
        long generations = generationsSincePublication();
        boolean hangs = running.filter(
                        epoch -> term.loop().since(epoch.startedAt).compareTo(STALL) > 0)
                .isPresent();
        boolean keepsFailing = generations > 0 && failedEpochs >= FAILED_EPOCHS_OF_A_STALL;
        return (millis > STALL.toMillis() && (hangs || keepsFailing))
                || (millis > UNSEEN_STALL.toMillis() && generations >= GENERATIONS_OF_AN_UNSEEN_STALL && !lackedNodes);
    }

    private long generationsSincePublication() {
        long current = term.state().generation().number();
        // The numbers that were skipped after a vouch are no generations that failed.
        long skipped = current < ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH ? 0 : Math.min(current, term.number());
        return current - Math.max(skipped, term.ledger().latest().epoch().generation());
    }

    private boolean split(Epoch failed) {
        boolean wasPart = !failed.from.covers(split.until);
        boolean replayed = !failed.from.covers(term.ledger().latest().point());
        if (failed.transactions() <= (wasPart && !replayed ? FEW_TRANSACTIONS : 1)) {
            return false;
        }
        split = new Split(Collections.max(List.of(split.until, failed.to)), Math.max(1, failed.transactions() / PARTS));
        return true;
    }

    private CompletableFuture<?> blame(List<StoreId> stores, SetAside.Cause cause, String reason) {
        Journal journal = term.state().journal();
        Map<StoreId, Store> live = journal.live().dataflow().storesById();
        List<RunningMigration> migrations = buildingOn(stores).stream()
                .filter(current -> !current.isUndoing())
                .toList();
        if (migrations.isEmpty()) {
            return setAside(stores, cause, reason);
        }
        CompletableFuture<?> rolledBack = rollBack(migrations, plan -> {
            List<String> views = Downstream.views(
                    Downstream.of(stores, List.of(plan.transition(), plan.next().dataflow())),
                    plan.next().catalog());
            return "%s could not be built, because %s".formatted(String.join(", ", views), reason);
        });
        // What a migration has added to a live store may be all that is wrong with it.
        Map<StoreId, Store> planned = journal.dataflow().storesById();
        List<StoreId> untouched = stores.stream()
                .filter(store -> Objects.equals(live.get(store), planned.get(store)))
                .toList();
        return untouched.isEmpty()
                ? rolledBack
                : rolledBack.thenComposeAsync(_ -> setAside(untouched, cause, reason), term.loop());
    }

    /** The migrations that build or hold anything that depends on these stores. */
    private List<RunningMigration> buildingOn(List<StoreId> stores) {
        Journal journal = term.state().journal();
        Map<StoreId, Store> live = journal.live().dataflow().storesById();
        Map<StoreId, Store> planned = journal.dataflow().storesById();
        List<StoreId> built = Downstream.of(stores, List.of(journal.dataflow())).stream()
                .filter(store -> !Objects.equals(live.get(store), planned.get(store)))
                .toList();
        return journal.inTransition().stream()
                .filter(current -> built.stream().anyMatch(current.migration().footprint()::owns))
                .toList();
    }

    private CompletableFuture<?> rollBack(List<RunningMigration> migrations, Function<Plan, String> reason) {
        return Futures.all(migrations.stream()
                .map(current -> term.append(new Step.RollBack(
                        current.migration().id(),
                        reason.apply(current.plan()),
                        term.loop().wallMillis())))
                .toList());
    }

    private CompletableFuture<Verdict> setAside(List<StoreId> stores, SetAside.Cause cause, String reason) {
        GraphVersion live = term.state().journal().live();
        LOG.atLevel(cause == SetAside.Cause.HEAVY_WRITE ? Level.WARN : Level.ERROR)
                .log(
                        "setting aside the views {}, of the stores {}, because {}",
                        Downstream.views(Downstream.of(stores, List.of(live.dataflow())), live.catalog()),
                        stores.stream().map(StoreId::number).toList(),
                        reason);
        return term.append(
                new Step.SetAsideStores(stores, cause, reason, term.loop().wallMillis()));
    }
}
