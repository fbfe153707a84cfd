package dev.shunt.upgrade.released;

import dev.shunt.upgrade.released.CommittedTail.FileOfLoad;
import dev.shunt.upgrade.released.ReleasedState.Accounts;
import dev.shunt.upgrade.released.ReleasedState.CheckpointName;
import dev.shunt.upgrade.released.ReleasedState.Shape;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.zip.InflaterInputStream;

/**
 * The state machine of the released builds. The log has steps and no outcomes, so only their rules say which steps took effect.
 * These are the rules of 0.3, which at feature level 1 are those of 0.2.
 */
final class OldLedger {
    private static final byte COMPRESSED = 1;
    private static final int LEVEL_WITH_TWINS = 2;
    private static final int LEVEL_THAT_GIVES_WAY = 3;

    record Holders(List<List<Integer>> replicas) {}

    record Numbered(long number) {}

    /** {@code term} is the one in which the step was decided. */
    private record Decision(long term, OldStep step) {}

    private record SavedState(
            Optional<Shape> shape,
            Accounts users,
            Holders placement,
            Numbered generation,
            ReleasedState.RecordedCheckpoint checkpoint,
            OldEpoch published,
            OldJournal.SavedJournal journal) {}

    private record SavedLedger(
            SavedState state,
            OldWrites.SavedWrites transactions,
            OldTimeline chronicle,
            OldSetAsides setAside,
            long publishedAtMillis,
            Optional<OldEpoch.WithinLoad> interim,
            Optional<ReleasedState.PlannedBy> semantics) {}

    private Optional<Shape> shape = Optional.empty();
    private Accounts users = new Accounts(0, List.of(new ReleasedState.Login("shunt", 0, "ADMIN", Optional.empty())));
    private Holders placement = new Holders(List.of());
    private long generation;
    private ReleasedState.RecordedCheckpoint checkpoint =
            new ReleasedState.RecordedCheckpoint(CheckpointName.ORIGIN, 0);
    private OldEpoch published = OldEpoch.NONE;
    private Optional<OldEpoch> interim = Optional.empty();
    private Optional<ReleasedState.PlannedBy> semantics = Optional.empty();
    private OldJournal journal = new OldJournal(OldJournal.SavedJournal.EMPTY);
    private OldWrites writes = new OldWrites();
    private OldTimeline timeline = new OldTimeline(new TreeMap<>());
    private OldSetAsides setAside = new OldSetAsides(new ArrayList<>());
    private long latestMillis;

    static OldLedger restore(InputStream snapshot) throws IOException {
        SavedLedger saved = OldCodec.read(snapshot, SavedLedger.class);
        var ledger = new OldLedger();
        ledger.shape = saved.state.shape;
        ledger.users = saved.state.users;
        ledger.placement = saved.state.placement;
        ledger.generation = saved.state.generation.number;
        ledger.checkpoint = saved.state.checkpoint;
        ledger.published = saved.state.published;
        ledger.interim = saved.interim.map(OldEpoch.WithinLoad::publication);
        ledger.semantics = saved.semantics;
        ledger.journal = new OldJournal(saved.state.journal);
        ledger.writes = new OldWrites(saved.transactions);
        ledger.timeline = saved.chronicle;
        ledger.setAside = saved.setAside;
        ledger.latestMillis = saved.publishedAtMillis;
        return ledger;
    }

    Optional<String> committedGraphId() {
        return journal.graphId().filter(_ -> journal.live().number() > 0);
    }

    /** It first ends the migrations that had nothing left to do but to build views, so nothing can be applied afterwards. */
    ReleasedState state() {
        OldTimeline.Before before = OldTimeline.Before.of(journal, published);
        journal.endThoseDecided(latestMillis);
        timeline.note(before, journal, published, Optional.empty(), latestMillis, timeline.latestTerm());
        ReleasedGraph live = journal.live().graph();
        return new ReleasedState(
                shape,
                users,
                placement.replicas,
                generation,
                checkpoint,
                journal.graphId(),
                live,
                journal.prior().map(OldVersion::graph),
                journal.reverted(),
                journal.lastMigration(),
                journal.firstFreeNumber(),
                new ReleasedHistory(journal.history(), timeline.steps()),
                journal.unfinished(),
                semantics,
                setAside.failedViewsIn(journal.live()),
                writes.sources(),
                writes.tail(live.tables().stream()
                        .map(ReleasedTable::store)
                        .collect(Collectors.toCollection(TreeSet::new))));
    }

    /** Takes an entry of the log and the term that it was appended in, and says whether it took effect. */
    boolean apply(long term, byte[] entry) throws IOException {
        Decision decision;
        try (var body = new ByteArrayInputStream(entry, 1, entry.length - 1)) {
            decision = OldCodec.read(entry[0] == COMPRESSED ? new InflaterInputStream(body) : body, Decision.class);
        }
        if (decision.term != term) {
            journal.countRefusals(1);
            return false;
        }
        OldVersion live = journal.live();
        OldTimeline.Before before = OldTimeline.Before.of(journal, published);
        if (!apply(decision.step)) {
            return false;
        }
        if (!journal.live().sameStateAs(live)
                || journal.running().size() < before.running().size()) {
            setAside.forgetReplaced(journal);
        }
        interim = interim.filter(epoch -> epoch.point() > published.point());
        OldTimeline.timeOf(decision.step).ifPresent(millis -> {
            latestMillis = Math.max(latestMillis, millis);
            timeline.note(before, journal, published, Optional.of(decision.step), millis, term);
        });
        return true;
    }

    private boolean apply(OldStep step) {
        return switch (step) {
            case OldStep.Confirm _ -> true;
            case OldStep.AcceptWrites accept -> {
                boolean mayGiveWay = shape.isEmpty() || isAtLevel(LEVEL_THAT_GIVES_WAY);
                var rules = new OldWrites.Rules(accept, writableTables(), file -> isDurable(file, shape), mayGiveWay);
                yield always(() -> accept.parts().forEach(part -> writes.accept(part, rules)));
            }
            case OldStep.AdvanceLoad advance ->
                always(() ->
                        writes.advanceLoad(advance.rows(), advance.dividing().orElse(false)));
            case OldStep.ReserveLoad reserve -> writes.reserve(reserve);
            case OldStep.AbandonWrite abandon -> always(() -> writes.abandon(abandon.transaction()));
            case OldStep.OpenLoad open -> writes.openLoad(open.load());
            case OldStep.AbandonLoad abandon -> writes.abandonLoad(abandon.load());
            case OldStep.Reshape(Shape next) ->
                next.version() == shape.map(Shape::version).orElse(0L) + 1
                        && writes.files().allMatch(file -> isDurable(file, Optional.of(next)))
                        && always(() -> shape = Optional.of(next));
            case OldStep.ChangeUsers(Accounts next) ->
                next.version() == users.version() + 1 && always(() -> users = next);
            case OldStep.Place place -> always(() -> placement = place.placement());
            case OldStep.StartGeneration start ->
                start.generation().number == generation + 1
                        && start.from().equals(checkpoint.id())
                        && always(() -> generation++);
            case OldStep.SkipGenerations(long upTo) -> upTo > generation && always(() -> generation = upTo);
            case OldStep.AdoptSemantics adopt -> always(() -> semantics = Optional.of(adopt.semantics()));
            case OldStep.RecordCheckpoint recorded -> record(recorded);
            case OldStep.Publish publish -> publish(publish);
            case OldStep.PublishInterim publish -> publish(publish);
            case OldStep.Enqueue enqueue -> journal.enqueue(enqueue.entry());
            case OldStep.Dequeue dequeue -> journal.dequeue(dequeue);
            case OldStep.BeginMigration begin -> begin(begin);
            case OldStep.Replan replan -> journal.replan(replan) && always(() -> generation++);
            case OldStep.Requeue requeue -> requeue(requeue.migration());
            case OldStep.Swap swap -> swap(swap);
            case OldStep.RollBack rollBack -> journal.rollBack(rollBack);
            case OldStep.Release release -> journal.release(release.version());
            case OldStep.SetAsideStores stop -> {
                boolean mayFreeze = stop.cause().equals(OldEpoch.Group.CATCHING_UP)
                        && interim.isEmpty()
                        && published.point() >= checkpoint.point();
                int images = setAside.add(stop, journal, mayFreeze, isAtLevel(LEVEL_WITH_TWINS));
                journal.takeNumbers(1 + images);
                generation++;
                yield true;
            }
            case OldStep.CountRefusals refusals -> always(() -> journal.countRefusals(refusals.count()));
        };
    }

    private static boolean always(Runnable change) {
        change.run();
        return true;
    }

    private boolean isAtLevel(int level) {
        return shape.filter(known -> known.featureLevel() >= level).isPresent();
    }

    /** By their fingerprints. The first version with a clock needs its ticks before its swap. */
    private Set<Long> writableTables() {
        var tables = new HashSet<Long>();
        journal.live().catalog().tables().values().forEach(table -> tables.add(table.fingerprint()));
        if (journal.live().ticks().isEmpty() && isAtLevel(LEVEL_WITH_TWINS)) {
            journal.inTransition()
                    .flatMap(running -> running.plan().next().ticks().stream())
                    .findFirst()
                    .ifPresent(ticks -> tables.add(ticks.fingerprint()));
        }
        return tables;
    }

    /** Whether its copies outlive the loss of a node, and of a host if the members are on enough of them. */
    private static boolean isDurable(FileOfLoad file, Optional<Shape> known) {
        return known.map(shape -> {
                    List<Integer> members = shape.nodes(state -> state == ReleasedState.Membership.MEMBER);
                    List<Integer> copies = file.holders().stream()
                            .filter(shape.nodes(state -> state != ReleasedState.Membership.REMOVED)::contains)
                            .toList();
                    return copies.size() >= Math.min(2, members.size())
                            && (hostCount(shape, members) < (shape.featureLevel() == 1 ? 2 : 3)
                                    || hostCount(shape, copies) >= 2);
                })
                .orElse(true);
    }

    private static long hostCount(Shape shape, List<Integer> nodes) {
        return nodes.stream()
                .map(node -> shape.places().get(node).peer().host())
                .distinct()
                .count();
    }

    private boolean record(OldStep.RecordCheckpoint step) {
        if (!step.checkpoint()
                .id()
                .equals(new CheckpointName(generation, checkpoint.id().number() + 1))) {
            return false;
        }
        checkpoint = step.checkpoint();
        step.progress().forEach(journal::progressed);
        writes.trimTo(checkpoint.point());
        return true;
    }

    private boolean publish(OldStep.Publish step) {
        OldEpoch offered = step.publication();
        // It was under way when a swap took effect on the epoch before.
        boolean overtaken = offered.epoch().generation() == published.epoch().generation()
                && offered.version() < published.version();
        OldEpoch next = overtaken ? offered.readAs(published.version(), journal::isRunning) : offered;
        if (next.epoch().generation() != generation
                || !next.follows(published)
                || next.version() < published.version()) {
            return false;
        } else if (next.version() > journal.live().number()) {
            throw new IllegalStateException("version " + next.version() + " was published, but no swap led to it");
        }
        published = next;
        journal.published(next, step.atMillis());
        return true;
    }

    private boolean publish(OldStep.PublishInterim step) {
        OldEpoch offered = step.interim().publication();
        if (offered.epoch().generation() != generation || !offered.follows(interim.orElse(published))) {
            return false;
        }
        interim = Optional.of(offered);
        Map<String, OldVersion.View> views = journal.live().catalog().relations();
        if (step.interim().twins().isPresent()
                && journal.swapping().stream()
                        .flatMap(running -> running.migration().footprint().changed().stream())
                        .allMatch(name ->
                                !views.containsKey(name) || step.interim().canRead(name, views.get(name)))) {
            journal.published(offered, step.atMillis());
        }
        return true;
    }

    /** A rebuild cannot begin in the middle of a large load. At feature level 1 it lets the rest of that in first. */
    private boolean begin(OldStep.BeginMigration step) {
        if (step.migration().plan().rebuild().isPresent() && journal.canBegin(step)) {
            if (writes.hasLargeLoad() && isAtLevel(LEVEL_WITH_TWINS)) {
                return false;
            }
            writes.endLargeLoad();
        }
        return journal.begin(step);
    }

    private boolean requeue(long migration) {
        Optional<OldRunning> requeued = journal.requeue(migration);
        requeued.ifPresent(running -> {
            generation++;
            List<Integer> stopped = running.stoppedIn(journal.live().dataflow());
            if (!stopped.isEmpty()) {
                var step = new OldStep.SetAsideStores(stopped, OldEpoch.Group.CATCHING_UP);
                var _ = setAside.add(step, journal, /* mayFreeze= */ false, /* freezesClock= */ false);
            }
        });
        return requeued.isPresent();
    }

    /** If the frontier has the new version's stores, the migration ends at once. Otherwise it does with the next epoch. */
    private boolean swap(OldStep.Swap step) {
        Optional<OldRunning> ready = journal.readyToSwap(step.migration());
        if (ready.isEmpty()) {
            return false;
        }
        boolean isComplete = !ready.get().isInTransition()
                || published.filled().contains(step.migration())
                || published.held().contains(step.migration());
        boolean isReadable = isComplete
                && !ready.get().isUndoing()
                && published.version() == journal.live().number()
                && published.epoch().generation() == generation
                && published.setAside().stream()
                        .allMatch(group -> group.freeze().isEmpty());
        OldDataflow inForce = journal.dataflow();
        journal.swap(ready.get());
        if (isReadable && inForce.includes(journal.live().dataflow())) {
            journal.readable(journal.live().number(), step.atMillis());
            published = published.readAs(journal.live().number(), journal::isRunning);
        }
        return true;
    }
}
