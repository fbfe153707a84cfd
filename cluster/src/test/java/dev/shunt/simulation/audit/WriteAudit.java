package dev.shunt.simulation.audit;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database.Outcome;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.Interim;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.model.Tables;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Each write applies once and whole, is acknowledged only after that, and loses no other's update. */
public final class WriteAudit implements Observer {
    private record Sent(List<Put> puts, int pieces) {}

    private final World world;
    private final Map<WritePart.Id, Sent> sent = new HashMap<>();
    private final Map<WritePart.Id, Outcome> decided = new HashMap<>();
    private final NavigableMap<CommitPoint, Tables> tables = new TreeMap<>(Map.of(CommitPoint.START, Tables.EMPTY));
    private final NavigableMap<CommitPoint, List<Put>> putsAt = new TreeMap<>();
    private final Map<CommitPoint, CommitPoint> beforeLoadAt = new HashMap<>();
    private CommitPoint acknowledged = CommitPoint.START;
    private final NavigableMap<CommitPoint, Duration> unpublishedSince = new TreeMap<>();
    private Duration longestUnseen = Duration.ZERO;
    private final NavigableMap<CommitPoint, Duration> acknowledgedAt = new TreeMap<>();
    private Duration longestUnseenOnceAcknowledged = Duration.ZERO;
    private boolean loadsAreQueued;
    /** The point just before the newest large load. */
    private Optional<CommitPoint> beforeLargeLoad = Optional.empty();
    /** By generation, that point when it was started. */
    private final Map<Long, Optional<CommitPoint>> beforeLargeLoadAtStart = new HashMap<>();

    WriteAudit(World world) {
        this.world = world;
    }

    public void sent(WritePart.Id id, List<Put> puts, int pieces) {
        sent.put(id, new Sent(puts, pieces));
    }

    public void answered(WritePart.Id id, Outcome outcome) {
        world.check(
                outcome.equals(decided.get(id)), "%s was told %s, but the log has %s", id, outcome, decided.get(id));
        if (outcome instanceof Outcome.Committed(CommitPoint point) && point.covers(acknowledged)) {
            acknowledged = point;
        }
        if (outcome instanceof Outcome.Committed(CommitPoint point) && unpublishedSince.containsKey(point)) {
            acknowledgedAt.putIfAbsent(point, world.now());
        }
    }

    /** As {@link #longestUnseen}, but from when its client was told, which may be some seconds after the commit. */
    public Duration longestUnseenOnceAcknowledged() {
        return longestUnseenOnceAcknowledged;
    }

    /** From now on {@link #longestUnseenOnceAcknowledged} counts no time before this. */
    public void forgetLagsSoFar() {
        longestUnseenOnceAcknowledged = Duration.ZERO;
        acknowledgedAt.replaceAll((_, _) -> world.now());
    }

    /** The longest that a committed write has taken to be published. */
    public Duration longestUnseen() {
        return longestUnseen;
    }

    CommitPoint acknowledged() {
        return acknowledged;
    }

    /** Empty unless a transaction ends there. */
    Optional<Tables> at(CommitPoint point) {
        return Optional.ofNullable(tables.get(point));
    }

    /** The same, without a large load that is unfinished there. */
    Optional<Tables> asReadAt(CommitPoint point) {
        return at(point)
                .map(all -> beforeLoadAt.containsKey(point) ? withoutLoad(beforeLoadAt.get(point), point) : all);
    }

    /** All the writes up to a point, but for the large load that was committed just after {@code from}. */
    Tables withoutLoad(CommitPoint from, CommitPoint point) {
        Tables result = tables.get(from);
        for (List<Put> puts :
                putsAt.subMap(putsAt.higherKey(from), false, point, true).values()) {
            result = result.after(puts);
        }
        return result;
    }

    /** Reads of twins see the load after the writes that the log has behind it, so none of those may have read a row of it. */
    private void publishedTwins(CommitPoint from, CommitPoint point) {
        beforeLoadAt.put(point, from);
        List<Put> load = putsAt.higherEntry(from).getValue();
        Tables loadLast = withoutLoad(from, point).after(load);
        if (!loadLast.equals(tables.get(point))) {
            world.count("write: over a row of a large load");
        }
        world.check(
                load.stream()
                        .filter(put -> put.table().equals("counters"))
                        .allMatch(put ->
                                loadLast.counter(put.id()) == tables.get(point).counter(put.id())),
                "an increment up to %s is seen before the load that it follows",
                point);
        // The load itself is acknowledged only once it can be read.
        unpublishedSince.remove(putsAt.higherKey(from));
        published(point);
    }

    /** Whether it hides, behind a large load, writes that were committed before its generation even began. */
    boolean isBeforeAnOldLargeLoad(Publication publication) {
        return beforeLargeLoadAtStart
                .getOrDefault(publication.epoch().generation(), Optional.empty())
                .equals(Optional.of(publication.point()));
    }

    @Override
    public void appending(NodeId author, Entry entry) {
        if (entry.step() instanceof Step.StartGeneration step) {
            beforeLargeLoadAtStart.putIfAbsent(step.generation().number(), beforeLargeLoad);
        }
    }

    @Override
    public void committed(Commit commit) {
        published(commit.after().published().point());
        if (commit.entry().step() instanceof Step.PublishInterim(Interim interim, var _)
                && commit.verdict().applied()) {
            publishedTwins(interim.from(), interim.publication().point());
        }
        if (commit.entry().step() instanceof Step.AcceptWrites(List<WritePart> parts, long largeRows, var cleared)
                && commit.verdict().applied()) {
            if (!cleared.isEmpty()) {
                world.count("write: between the keys of a large load");
            }
            for (int i = 0; i < parts.size(); i++) {
                switch (commit.verdict().writes().get(i)) {
                    case WriteResult.Decided(Outcome outcome) ->
                        decide(
                                parts.get(i).transaction(),
                                outcome,
                                largeRows < Long.MAX_VALUE
                                        && parts.get(i).load().isPresent(),
                                largeRows);
                    case WriteResult.Staged _ -> world.count("write: piece staged");
                    case WriteResult.NotTaken _ -> world.count("write: piece out of turn");
                }
            }
        }
        Step step = commit.entry().step();
        if (step instanceof Step.ReserveLoad && !tables.lastKey().covers(commit.end())) {
            // No client here ever commits one, so it is a load of no rows.
            loadsAreQueued = true;
            putsAt.put(commit.end(), List.of());
            tables.put(commit.end(), tables.lastEntry().getValue());
        }
        if (loadsAreQueued && (step instanceof Step.AdvanceLoad || step instanceof Step.BeginMigration)) {
            // The model has had these rows since their commit, so a read that shows only some of them is found wrong.
            while (!tables.lastKey().covers(commit.end())) {
                tables.put(
                        new CommitPoint(tables.lastKey().position() + 1),
                        tables.lastEntry().getValue());
            }
        }
        world.check(
                commit.end().equals(tables.lastKey()),
                "the log ends at %s, its writes at %s",
                commit.end(),
                tables.lastKey());
    }

    private void published(CommitPoint point) {
        longestUnseen = forget(unpublishedSince.headMap(point, true), longestUnseen);
        longestUnseenOnceAcknowledged = forget(acknowledgedAt.headMap(point, true), longestUnseenOnceAcknowledged);
    }

    private Duration forget(Map<CommitPoint, Duration> seen, Duration longestBefore) {
        Duration longest = longestBefore;
        for (Duration since : seen.values()) {
            longest = Collections.max(List.of(longest, world.now().minus(since)));
        }
        seen.clear();
        return longest;
    }

    /** A load that {@code mayBeQueued} takes one point, and its slices come later. */
    private void decide(WritePart.Id id, Outcome outcome, boolean mayBeQueued, long largeRows) {
        Outcome earlier = decided.putIfAbsent(id, outcome);
        if (earlier != null) {
            world.count("write: sent again after its outcome", id);
            world.check(earlier.equals(outcome), "%s was %s and then %s", id, earlier, outcome);
            return;
        }
        world.count("write: " + outcome.getClass().getSimpleName(), id, outcome, sent.get(id));
        if (outcome instanceof Outcome.Committed(CommitPoint point)) {
            Sent write = sent.get(id);
            Tables before = tables.lastEntry().getValue();
            long pieces = point.position() - tables.lastKey().position();
            world.check(pieces == write.pieces || (mayBeQueued && pieces == 1), "%s is not whole", id);
            loadsAreQueued |= mayBeQueued;
            if (write.puts.size() >= largeRows && mayBeQueued) {
                beforeLargeLoad = Optional.of(tables.lastKey());
            }
            for (Put put : write.puts) {
                world.check(
                        !put.table().equals("counters") || put.values().getFirst() == before.counter(put.id()) + 1,
                        "%s loses an update",
                        put);
            }
            putsAt.put(point, write.puts);
            unpublishedSince.put(point, world.now());
            tables.put(point, before.after(write.puts));
        }
    }
}
