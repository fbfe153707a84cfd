package dev.shunt.upgrade.released;

import dev.shunt.upgrade.released.ReleasedHistory.Ended;
import dev.shunt.upgrade.released.ReleasedHistory.Report;
import dev.shunt.upgrade.released.UnfinishedMigration.Edit;
import dev.shunt.upgrade.released.UnfinishedMigration.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The versions of the graph, and where each migration stands. A method that returns false has changed nothing. */
final class OldJournal {
    static final String DONE = "DONE";
    private static final String ROLLED_BACK = "ROLLED_BACK";
    private static final int MOST_ENDED = 200;
    private static final long MOST_CHARACTERS_OF_EDITS = 8 << 20;

    record Listed<T>(List<T> entries) {}

    record SavedJournal(
            OldVersion live,
            Optional<OldVersion> prior,
            boolean reverted,
            List<OldRunning> running,
            Listed<OldMigration.Waiting> queue,
            Listed<Ended> history,
            long lastMigration,
            int firstFreeNumber,
            Optional<String> graphId) {
        static final SavedJournal EMPTY = new SavedJournal(
                OldVersion.EMPTY,
                Optional.empty(),
                false,
                List.of(),
                new Listed<>(List.of()),
                new Listed<>(List.of()),
                0,
                1,
                Optional.empty());
    }

    private final LinkedHashMap<Long, OldRunning> running = new LinkedHashMap<>();
    private final Map<Long, OldMigration.Waiting> queue = new LinkedHashMap<>();
    private final List<Ended> history;
    private OldVersion live;
    private Optional<OldVersion> prior;
    private boolean reverted;
    private long lastMigration;
    private int firstFreeNumber;
    private Optional<String> graphId;

    OldJournal(SavedJournal saved) {
        saved.running.forEach(this::put);
        saved.queue.entries.forEach(entry -> queue.put(entry.id(), entry));
        history = new ArrayList<>(saved.history.entries);
        live = saved.live;
        prior = saved.prior;
        reverted = saved.reverted;
        lastMigration = saved.lastMigration;
        firstFreeNumber = saved.firstFreeNumber;
        graphId = saved.graphId;
    }

    OldVersion live() {
        return live;
    }

    Optional<OldVersion> prior() {
        return prior;
    }

    boolean reverted() {
        return reverted;
    }

    long lastMigration() {
        return lastMigration;
    }

    int firstFreeNumber() {
        return firstFreeNumber;
    }

    Optional<String> graphId() {
        return graphId;
    }

    List<Ended> history() {
        return history;
    }

    Map<Long, OldRunning> running() {
        return running;
    }

    Set<Long> queued() {
        return queue.keySet();
    }

    boolean isRunning(long migration) {
        return running.containsKey(migration);
    }

    Optional<Report> report(long migration) {
        return history.stream()
                .map(Ended::report)
                .filter(report -> report.id() == migration)
                .findFirst();
    }

    List<UnfinishedMigration> unfinished() {
        return Stream.concat(
                        running.values().stream().map(OldRunning::unfinished),
                        queue.values().stream().map(OldMigration.Waiting::unfinished))
                .toList();
    }

    /** Those whose hidden state the shards are building or holding. */
    Stream<OldRunning> inTransition() {
        return running.values().stream().filter(OldRunning::isInTransition);
    }

    /** The one that has swapped, while no epoch of its version has been published. */
    Optional<OldRunning> swapping() {
        return running.values().stream().filter(OldRunning::swapped).findFirst();
    }

    /** What the shards keep now. */
    OldDataflow dataflow() {
        OldDataflow dataflow = live.dataflow();
        for (OldRunning each : inTransition().toList()) {
            dataflow = dataflow.overlaidWith(
                    each.plan().transition(), each.migration().footprint());
        }
        return dataflow;
    }

    /** Every dataflow that is in force or may come to be. */
    List<OldDataflow> possibleDataflows() {
        var dataflows = new ArrayList<>(List.of(live.dataflow()));
        running.values().stream()
                .filter(each -> !each.swapped())
                .map(OldRunning::migration)
                .forEach(migration -> Stream.concat(
                                Stream.of(migration.plan()),
                                migration.plan().rebuild().map(OldMigration.Stopping::restoration).stream())
                        .flatMap(
                                plan -> Stream.of(plan.transition(), plan.next().dataflow()))
                        .forEach(own -> dataflows.add(live.dataflow().overlaidWith(own, migration.footprint()))));
        return dataflows;
    }

    boolean enqueue(OldMigration.Waiting entry) {
        if (!isDue(entry.id(), entry.submission())) {
            return false;
        }
        queue.put(entry.id(), entry);
        number(entry.id(), entry.submission());
        return true;
    }

    boolean dequeue(OldStep.Dequeue step) {
        OldMigration.Waiting entry = queue.remove(step.migration());
        if (entry != null) {
            remember(new Ended(entry.submission().token(), entry.report(step), List.of(), step.atMillis()));
        }
        return entry != null;
    }

    boolean canBegin(OldStep.BeginMigration step) {
        return isDue(step.migration().id(), step.migration().submission())
                && fits(step.migration(), step.firstFreeNumber(), running.values().stream());
    }

    boolean begin(OldStep.BeginMigration step) {
        if (!canBegin(step)) {
            return false;
        }
        queue.remove(step.migration().id());
        start(step.migration(), 0);
        return true;
    }

    /** Carries a migration that is still being built out by another plan. */
    boolean replan(OldStep.Replan step) {
        OldMigration migration = step.migration();
        OldRunning current = running.get(migration.id());
        if (current == null
                || !current.canBeReplanned()
                || migration.plan().rebuild().isPresent()
                || !fits(migration, step.firstFreeNumber(), othersThan(current))) {
            return false;
        }
        start(migration, current.refusedSteps());
        return true;
    }

    /** Whether the plan was made from this version, with numbers that are still free, and overlaps none that runs. */
    private boolean fits(OldMigration migration, int plannedFrom, Stream<OldRunning> others) {
        if (plannedFrom > firstFreeNumber) {
            throw new IllegalStateException("migration %d was planned from the number %d, which the log never reached"
                    .formatted(migration.id(), plannedFrom));
        }
        return plannedFrom == firstFreeNumber
                && migration.plan().next().number() == live.number() + 1
                && others.noneMatch(other -> !other.swapped() && migration.conflictsWith(other.migration()));
    }

    private void start(OldMigration migration, int refusedSteps) {
        put(OldRunning.beginning(migration, refusedSteps));
        number(migration.id(), migration.submission());
        firstFreeNumber = migration.plan().nextFreeNumber();
    }

    /** Gives the migration as it ran, unless that is void. */
    Optional<OldRunning> requeue(long migration) {
        Optional<OldRunning> found = Optional.ofNullable(running.get(migration)).filter(OldRunning::canBeRequeued);
        found.ifPresent(current -> {
            running.remove(migration);
            queue.put(migration, current.migration().restarting());
            takeNumbers(1);
        });
        return found;
    }

    void progressed(OldProgress progress) {
        beforeSwap(progress.migration())
                .filter(current -> !current.isHeld() && current.progress().undoing() == progress.undoing())
                .ifPresent(current -> put(current.with(current.progress().then(progress))));
    }

    Optional<OldRunning> readyToSwap(long migration) {
        return beforeSwap(migration)
                .filter(current -> current.readyToSwap() && swapping().isEmpty());
    }

    void swap(OldRunning current) {
        OldVersion next = current.plan().next();
        List<Edit> edits = current.isUndoing() ? List.of() : current.migration().edits();
        if (running.size() > 1 || next.number() != live.number() + 1) {
            next = live.overlaidWith(next, current.migration().footprint(), edits)
                    .pruned(
                            Optional.of(live).filter(_ -> current.plan().next().retainsPrior()),
                            storesReadBy(othersThan(current)));
        }
        // Undoing a rebuild, or building views again, does not change where a revert leads.
        if (!edits.isEmpty()) {
            prior = Optional.of(live);
            reverted = current.migration().submission().revert();
        }
        live = next;
        put(current.swappedIn());
    }

    /** A rebuild has stopped views, so it must first build them again. */
    boolean rollBack(OldStep.RollBack step) {
        Optional<OldRunning> found = beforeSwap(step.migration()).filter(current -> !current.isUndoing());
        if (found.isEmpty()) {
            return dequeue(new OldStep.Dequeue(step.migration(), ROLLED_BACK, step.reason(), step.atMillis()));
        } else if (found.get().standstill().isEmpty()) {
            end(found.get(), ROLLED_BACK, step.reason(), step.atMillis());
        } else {
            put(found.get().turnedBack(step.reason()));
        }
        return true;
    }

    void published(OldEpoch epoch, long atMillis) {
        running.replaceAll((id, current) -> epoch.held().contains(id)
                        && !current.swapped()
                        && current.heldAtMillis().isEmpty()
                ? current.heldAt(atMillis)
                : current);
        readable(epoch.version(), atMillis);
    }

    void readable(long version, long atMillis) {
        swapping().filter(_ -> version == live.number()).ifPresent(current -> endAsDecided(current, atMillis));
    }

    /** Ends the one that has swapped, and any that is being rolled back. The live definitions are already those that they lead to. */
    void endThoseDecided(long atMillis) {
        running.values().stream()
                .filter(each -> each.swapped() || each.isUndoing())
                .toList()
                .forEach(each -> endAsDecided(each, atMillis));
    }

    /** Frees what the live version retains of the one before, but for what running migrations use. */
    boolean release(long version) {
        if (swapping().isPresent() || live.number() != version || !live.retainsPrior()) {
            return false;
        }
        live = live.pruned(Optional.empty(), storesReadBy(running.values().stream()));
        takeNumbers(1);
        return true;
    }

    /** A plan that was made before cannot begin afterwards. */
    void takeNumbers(int count) {
        firstFreeNumber += count;
    }

    /** They count toward the newest migration. */
    void countRefusals(int count) {
        if (!running.isEmpty()) {
            put(running.lastEntry().getValue().withMoreRefusedSteps(count));
        } else if (!history.isEmpty()) {
            Ended last = history.removeLast();
            history.add(
                    new Ended(last.token(), last.report().withMoreRefusedSteps(count), last.edits(), last.atMillis()));
        }
    }

    /** Whether the number is the next one, or the one that this very request is queued under. */
    private boolean isDue(long migration, Request submission) {
        return migration == lastMigration + 1
                || (queue.containsKey(migration)
                        && queue.get(migration).submission().equals(submission));
    }

    /** The first migration's token is random, so it serves as the graph's id. */
    private void number(long migration, Request submission) {
        lastMigration = Math.max(lastMigration, migration);
        graphId = graphId.or(() -> Optional.of(submission.token()));
    }

    private Optional<OldRunning> beforeSwap(long migration) {
        return Optional.ofNullable(running.get(migration)).filter(current -> !current.swapped());
    }

    private Stream<OldRunning> othersThan(OldRunning one) {
        return running.values().stream().filter(other -> other.id() != one.id());
    }

    private static Set<Integer> storesReadBy(Stream<OldRunning> migrations) {
        return migrations
                .flatMap(each -> each.migration().footprint().readStores().stream())
                .collect(Collectors.toSet());
    }

    private void put(OldRunning current) {
        running.put(current.id(), current);
    }

    private void endAsDecided(OldRunning current, long atMillis) {
        end(
                current,
                current.isUndoing() ? ROLLED_BACK : DONE,
                current.undoneBecause().orElse(""),
                atMillis);
    }

    private void end(OldRunning current, String phase, String detail, long atMillis) {
        running.remove(current.id());
        OldMigration migration = current.migration();
        remember(new Ended(
                migration.submission().token(),
                current.report(phase, detail, atMillis),
                phase.equals(DONE) ? migration.edits() : List.of(),
                atMillis));
    }

    private void remember(Ended last) {
        history.subList(0, Math.max(0, history.size() - MOST_ENDED + 1)).clear();
        long characters = 0;
        for (int index = history.size() - 1; index >= 0; index--) {
            Ended ended = history.get(index);
            characters += ended.edits().stream()
                    .flatMap(edit -> Stream.concat(edit.before().stream(), edit.after().stream()))
                    .mapToLong(text -> text.sql().length())
                    .sum();
            if (characters > MOST_CHARACTERS_OF_EDITS) {
                history.set(index, new Ended(ended.token(), ended.report(), List.of(), ended.atMillis()));
            }
        }
        history.add(last);
    }
}
