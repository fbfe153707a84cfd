package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Claim;
import dev.shunt.ledger.LoadRound;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.planner.Downstream;
import dev.shunt.storage.DiskShortage;
import dev.shunt.storage.state.StateResources;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rolls back a migration that meets a full disk though it was expected to fit, as it would otherwise end one generation after
 * another. Somebody else may have filled the disk for a moment, so all builds first pause for a while. A disk that would be just
 * as full without the migration is no reason to give it up.
 */
final class FullDisks {
    private static final Logger LOG = LoggerFactory.getLogger(FullDisks.class);

    /** Less is not worth giving a migration up for, nor another try. */
    private static final long NOTABLE_BYTES = 64 << 20;

    /** A disk that has this much again after a write has failed was not full before that write. */
    private static final long SOME_ROOM_BYTES = 4 << 20;

    private static final Duration PAUSE = Duration.ofSeconds(10);

    /** A failure this long ago says nothing about a build that has got further since. */
    private static final Duration FORGOTTEN_AFTER = Duration.ofMinutes(1);

    /** A migration's last failure for lack of room, what it had saved by then, and whether it was the second in a row. */
    private record Failure(Duration at, long savedBytes, boolean repeated) {}

    private final LeaderTerm term;
    private final Roster roster;
    private final WayBackRetries waysBack;
    private final Map<Long, Failure> failures = new HashMap<>();
    private Duration pausedUntil;
    private Optional<Duration> nearlyFullSince = Optional.empty();
    private boolean rollingBack;
    private boolean givingUp;

    FullDisks(LeaderTerm term, Roster roster) {
        this.term = term;
        this.roster = roster;
        waysBack = new WayBackRetries(term, PAUSE, NOTABLE_BYTES);
        pausedUntil = term.loop().now();
    }

    boolean pausesBuilds() {
        return nearlyFullSince.isPresent()
                || isInPause()
                || (waysBack.areAwaitingRoom() && unfinished().isEmpty());
    }

    private boolean isInPause() {
        return term.loop().now().compareTo(pausedUntil) < 0;
    }

    void generationEnded(DiskShortage shortage) {
        boolean hasRoom = roster.reports().keySet().stream().allMatch(node -> freeBytes(node) >= SOME_ROOM_BYTES);
        boolean lackedRoom = shortage == DiskShortage.RESERVE_REACHED || hasRoom;
        if (lackedRoom) {
            giveUpCatchingUp();
        }
        if (lackedRoom && !isInPause() && !term.state().journal().filling().isEmpty()) {
            pausedUntil = term.loop().now().plus(PAUSE);
            unfinished().forEach(this::noteFailure);
            waysBack.failed();
        }
    }

    private void noteFailure(RunningMigration current) {
        long id = current.migration().id();
        long saved = current.progress().diskBytes();
        Failure last = failures.get(id);
        boolean repeated = last != null
                && (saved <= last.savedBytes || term.loop().since(last.at).compareTo(FORGOTTEN_AFTER) < 0);
        failures.put(id, new Failure(term.loop().now(), saved, repeated));
    }

    void review() {
        failures.keySet()
                .removeIf(migration -> term.state().journal().running(migration).isEmpty());
        Optional<NodeId> fullest = roster.reports().keySet().stream().min(Comparator.comparingLong(this::freeBytes));
        if (rollingBack || fullest.isEmpty()) {
            return;
        }
        NodeId node = fullest.get();
        if (freeBytes(node) < StateResources.LEAST_FREE_BESIDE_BUILDS
                && roster.backfillBytesOfANode() > NOTABLE_BYTES) {
            giveUpCatchingUp();
        }
        waysBack.review(freeBytes(node), isInPause());
        nearlyFullSince = unfinished().stream().anyMatch(current -> nearlyFills(current, node))
                ? nearlyFullSince.or(() -> Optional.of(term.loop().now()))
                : Optional.empty();
        boolean staysFull = nearlyFullSince
                .filter(since -> term.loop().since(since).compareTo(PAUSE) >= 0)
                .isPresent();
        unfinished().stream()
                .filter(current -> keepsFailing(current) || (staysFull && nearlyFills(current, node)))
                .max(Comparator.comparingLong(current ->
                        Math.max(savedBytes(current, node), current.migration().reservedDiskBytes())))
                .ifPresent(largest -> rollBack(largest, node));
    }

    /** No estimate has said that a catch-up fits. Its views are built again instead, which is judged first. */
    private void giveUpCatchingUp() {
        Stream.concat(
                        term.ledger().setAside().rounds().stream()
                                .<Step>map(round -> new Step.GiveUpRound(round.number())),
                        term.ledger().loadRound().stream()
                                .map(round -> LoadRound.givingUp(
                                        round.stores(),
                                        "a disk was too full for a large transaction",
                                        term.loop().wallMillis())))
                .filter(_ -> !givingUp)
                .findFirst()
                .ifPresent(step -> {
                    LOG.warn("stores stop catching up, as a disk is too full: {}", step);
                    givingUp = true;
                    term.afterwards(term.append(step), () -> givingUp = false);
                });
    }

    private boolean keepsFailing(RunningMigration current) {
        Failure last = failures.get(current.migration().id());
        return last != null && last.repeated;
    }

    /** A node stops its own backfills there. But it also takes the files of the shards that it follows, whose leaders may have more room. */
    private boolean nearlyFills(RunningMigration current, NodeId node) {
        return freeBytes(node) < StateResources.LEAST_FREE_BESIDE_BUILDS
                && Math.max(savedBytes(current, node), roster.backfillBytesOfANode()) > NOTABLE_BYTES;
    }

    private void rollBack(RunningMigration current, NodeId node) {
        long id = current.migration().id();
        String tooFull = "the disk of %s is too full for it".formatted(node);
        String reason = tooFull + ", though it was expected to fit. Free some disk"
                + (current.isBeingPromoted() ? "" : ", and apply it again");
        LOG.warn(
                "{} is rolled back, because {}",
                (current.isBeingPromoted() ? "the promotion of migration " : "migration ") + id,
                reason);
        rollingBack = true;
        List<StoreId> setAside = catchingUpBy(current);
        term.afterwards(
                term.append(term.state()
                                .journal()
                                .stepToGiveUp(id, reason, term.loop().wallMillis()))
                        .thenComposeAsync(
                                verdict -> !verdict.applied() || setAside.isEmpty()
                                        ? CompletableFuture.completedFuture(verdict)
                                        : term.append(new Step.SetAsideStores(
                                                setAside,
                                                SetAside.Cause.TOO_LARGE,
                                                "it cannot be built again: " + tooFull,
                                                term.loop().wallMillis())),
                                term.loop()),
                () -> {
                    rollingBack = false;
                    // The others may fit now.
                    failures.clear();
                    nearlyFullSince = Optional.empty();
                });
    }

    /** The stores that it only builds again. Unless their views fail, the cluster would at once fill the disk with another try. */
    private List<StoreId> catchingUpBy(RunningMigration current) {
        Claim claim = current.migration().claim();
        return term.ledger().setAside().all().stream()
                .filter(group -> group.isCatchingUp() && claim.onlyBuildsAgain())
                .filter(group -> !Collections.disjoint(
                        claim.footprint().changed(),
                        Downstream.views(
                                group.stores(), term.state().journal().live().catalog())))
                .flatMap(group -> group.stores().stream())
                .toList();
    }

    /** A rebuild that has turned back has nowhere else to go. */
    private List<RunningMigration> unfinished() {
        return term.state().journal().filling().stream()
                .filter(current -> !current.isUndoing() && !current.progress().finished())
                .toList();
    }

    private long freeBytes(NodeId node) {
        return roster.reports().get(node).pressure().freeDiskBytes();
    }

    private static long savedBytes(RunningMigration current, NodeId node) {
        return current.progress().diskBytesByNode().getOrDefault(node, 0L);
    }
}
