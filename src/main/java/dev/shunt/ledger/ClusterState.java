package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.protocol.Publication;
import dev.shunt.storage.CheckpointId;
import java.util.List;
import java.util.Optional;

/** All of the ledger but the writes. */
public record ClusterState(
        Placement placement, Generation generation, Checkpoint checkpoint, Publication published, Journal journal) {
    static final ClusterState EMPTY = new ClusterState(
            Placement.NONE,
            new Generation(0, List.of()),
            new Checkpoint(CheckpointId.ORIGIN, CommitPoint.START),
            Publication.NONE,
            Journal.EMPTY);

    ClusterState placed(Placement next) {
        return new ClusterState(next, generation, checkpoint, published, journal);
    }

    Optional<ClusterState> start(Step.StartGeneration step) {
        if (step.generation().number() != generation.number() + 1
                || !step.from().equals(checkpoint.id())) {
            return Optional.empty();
        }
        return Optional.of(new ClusterState(placement, step.generation(), checkpoint, published, journal));
    }

    Optional<ClusterState> record(Step.RecordCheckpoint step) {
        if (!step.checkpoint().id().equals(nextCheckpoint())) {
            return Optional.empty();
        }
        Journal next = step.progress().map(journal::progressed).orElse(journal);
        return Optional.of(new ClusterState(placement, generation, step.checkpoint(), published, next));
    }

    /** The frontier never goes back, in its point or its version, however far a replay has to. */
    Optional<ClusterState> publish(Step.Publish step) {
        Publication next = step.publication();
        if (next.epoch().generation() != generation.number()
                || next.epoch().compareTo(published.epoch()) <= 0
                || !next.point().covers(published.point())
                || next.version() < published.version()) {
            return Optional.empty();
        }
        return Optional.of(new ClusterState(
                placement, generation, checkpoint, next, journal.published(next.version(), step.atMillis())));
    }

    ClusterState journalled(Journal next) {
        return new ClusterState(placement, generation, checkpoint, published, next);
    }

    public CheckpointId nextCheckpoint() {
        return new CheckpointId(generation.number(), checkpoint.id().number() + 1);
    }
}
