package dev.shunt.upgrade.released;

import dev.shunt.upgrade.released.ReleasedState.Accounts;
import dev.shunt.upgrade.released.ReleasedState.CheckpointName;
import dev.shunt.upgrade.released.ReleasedState.Shape;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A record in the old log, with only the components that a replay needs. Each is void if the state it was decided on has moved on. */
sealed interface OldStep {
    record Confirm() implements OldStep {}

    record AcceptWrites(List<OldWrites.Piece> parts, long largeRows, Optional<List<Clearance>> cleared)
            implements OldStep {}

    /** A transaction has none of the keys that a large load has locked, but for those with the hashes {@code overwritten}. */
    record Clearance(OldWrites.TransactionId transaction, long load, Optional<Set<Long>> overwritten) {}

    record ReserveLoad(long load, List<OldKeys.Bounds> bounds, Optional<Boolean> twinned) implements OldStep {}

    record AdvanceLoad(long rows, Optional<Boolean> dividing) implements OldStep {}

    record AbandonWrite(OldWrites.TransactionId transaction) implements OldStep {}

    record OpenLoad(long load) implements OldStep {}

    record AbandonLoad(long load) implements OldStep {}

    record Reshape(Shape shape) implements OldStep {}

    record ChangeUsers(Accounts users) implements OldStep {}

    record Place(OldLedger.Holders placement) implements OldStep {}

    record StartGeneration(OldLedger.Numbered generation, CheckpointName from) implements OldStep {}

    record SkipGenerations(long upTo) implements OldStep {}

    record AdoptSemantics(ReleasedState.PlannedBy semantics) implements OldStep {}

    record RecordCheckpoint(ReleasedState.RecordedCheckpoint checkpoint, List<OldProgress> progress, long atMillis)
            implements OldStep {}

    record Publish(OldEpoch publication, long atMillis) implements OldStep {}

    record PublishInterim(OldEpoch.WithinLoad interim, long atMillis) implements OldStep {}

    record Enqueue(OldMigration.Waiting entry) implements OldStep {}

    record Dequeue(long migration, String outcome, String detail, long atMillis) implements OldStep {}

    record BeginMigration(OldMigration migration, int firstFreeNumber) implements OldStep {}

    record Replan(OldMigration migration, int firstFreeNumber) implements OldStep {}

    record Requeue(long migration) implements OldStep {}

    record Swap(long migration, long atMillis) implements OldStep {}

    record RollBack(long migration, String reason, long atMillis) implements OldStep {}

    record Release(long version) implements OldStep {}

    record SetAsideStores(List<Integer> stores, String cause) implements OldStep {}

    record CountRefusals(int count) implements OldStep {}
}
