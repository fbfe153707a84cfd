package dev.shunt.ledger;

import dev.shunt.admin.RestoreTable;
import dev.shunt.algebra.ClockTables;
import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.Catalog;
import dev.shunt.protocol.Publication;
import dev.shunt.security.Users;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.ClusterShape;
import java.util.List;
import java.util.Optional;

/** All of the ledger but the writes. {@code shape} is absent for as long as the nodes are just the founders. */
public record ClusterState(
        Optional<ClusterShape> shape,
        Users users,
        Placement placement,
        Generation generation,
        Checkpoint checkpoint,
        Publication published,
        Journal journal) {
    static final ClusterState EMPTY = new ClusterState(
            Optional.empty(),
            Users.AT_FIRST,
            Placement.NONE,
            new Generation(0, List.of()),
            new Checkpoint(CheckpointId.ORIGIN, CommitPoint.START),
            Publication.NONE,
            Journal.EMPTY);

    /** The catalog that has the table of ticks, if any has. The first version with a clock needs them before its swap. */
    public Catalog catalogOfTheClock() {
        Catalog live = journal.live().catalog();
        if (live.tables().containsKey(ClockTables.TICKS)) {
            return live;
        }
        return journal.inTransition().stream()
                .map(current -> current.plan().next().catalog())
                .filter(next -> next.tables().containsKey(ClockTables.TICKS))
                .findFirst()
                .orElse(live);
    }

    Optional<ClusterState> reshape(ClusterShape next) {
        boolean skips = shape.filter(now -> now.maySkipVersions()
                        && now.version() < next.version()
                        && now.renumbered(next.version()).equals(next))
                .isPresent();
        if (!skips && next.version() != shape.map(ClusterShape::version).orElse(0L) + 1) {
            return Optional.empty();
        }
        return Optional.of(
                new ClusterState(Optional.of(next), users, placement, generation, checkpoint, published, journal));
    }

    Optional<ClusterState> replaceUsers(long version, Users next) {
        if (users.version() != version) {
            return Optional.empty();
        }
        return Optional.of(new ClusterState(shape, next, placement, generation, checkpoint, published, journal));
    }

    ClusterState importing(Step.BeginImport step) {
        return new ClusterState(
                Optional.of(step.shape()), step.users(), placement, generation, checkpoint, published, step.journal());
    }

    ClusterState placed(Placement next) {
        return new ClusterState(shape, users, next, generation, checkpoint, published, journal);
    }

    Optional<ClusterState> start(Step.StartGeneration step) {
        if (step.generation().number() != generation.number() + 1
                || !step.from().equals(checkpoint.id())) {
            return Optional.empty();
        }
        return Optional.of(
                new ClusterState(shape, users, placement, step.generation(), checkpoint, published, journal));
    }

    Optional<ClusterState> skipGenerations(long upTo) {
        if (upTo <= generation.number()) {
            return Optional.empty();
        }
        var next = new Generation(upTo, generation.leaders());
        return Optional.of(new ClusterState(shape, users, placement, next, checkpoint, published, journal));
    }

    Optional<ClusterState> record(Step.RecordCheckpoint step) {
        if (!step.checkpoint().id().equals(nextCheckpoint())) {
            return Optional.empty();
        }
        Journal next = journal;
        for (FillProgress progress : step.progress()) {
            next = next.progressed(progress);
        }
        return Optional.of(new ClusterState(shape, users, placement, generation, step.checkpoint(), published, next));
    }

    /** The frontier never goes back, in its point or its version, however far a replay has to. */
    Optional<ClusterState> publish(Step.Publish step) {
        Publication offered = step.publication();
        // It was under way when a swap took effect on the epoch before, and has all the stores that that one had.
        boolean overtaken = offered.epoch().generation() == published.epoch().generation()
                && offered.version() < published.version();
        Publication next = overtaken ? journal.readAs(offered, published.version()) : offered;
        if (next.epoch().generation() != generation.number()
                || next.epoch().compareTo(published.epoch()) <= 0
                || !next.point().covers(published.point())
                || next.version() < published.version()) {
            return Optional.empty();
        }
        return Optional.of(new ClusterState(
                shape, users, placement, generation, checkpoint, next, journal.published(next, step.atMillis())));
    }

    /** If the frontier has the new version's stores, reads turn to that at once. Otherwise they do with the next epoch. */
    Optional<ClusterState> swap(Step.Swap step) {
        return journal.swap(step)
                .map(swapped -> {
                    if (published.epoch().generation() != generation.number()
                            || !journal.isReadableAt(published, step.migration(), swapped.live())
                            || published.setAside().stream()
                                    .anyMatch(group -> group.freeze().isPresent())) {
                        return journalled(swapped);
                    }
                    long version = swapped.live().number();
                    Journal ended = swapped.readable(version, step.atMillis());
                    return new ClusterState(
                            shape, users, placement, generation, checkpoint, ended.readAs(published, version), ended);
                })
                .map(this::forgetDroppedNamesIfARestoreBegins);
    }

    /** A restore begins on an empty graph, so the grants to those names are gone. Those that it brings are to the backup's users. */
    private ClusterState forgetDroppedNamesIfARestoreBegins(ClusterState next) {
        return users.droppedNames().isPresent() && !isInRestore() && next.isInRestore()
                ? next.replaceUsers(users.version(), new Users(users.version(), users.accounts()))
                        .orElseThrow()
                : next;
    }

    public boolean isInRestore() {
        return RestoreTable.MARKER.nameIn(journal.live().sources()).isPresent();
    }

    /** Voids whatever the running generation has yet to publish or record. */
    ClusterState withGenerationEnded() {
        var next = new Generation(generation.number() + 1, generation.leaders());
        return new ClusterState(shape, users, placement, next, checkpoint, published, journal);
    }

    /** The running generation goes on only if it is the one that has aborted an epoch, and waits for the step. */
    ClusterState goingOnAfter(Optional<Step.Abort> abort) {
        return abort.filter(own -> own.generation() == generation.number()).isPresent() ? this : withGenerationEnded();
    }

    ClusterState journalled(Journal next) {
        return new ClusterState(shape, users, placement, generation, checkpoint, published, next);
    }

    CheckpointId nextCheckpoint() {
        return new CheckpointId(generation.number(), checkpoint.id().number() + 1);
    }
}
