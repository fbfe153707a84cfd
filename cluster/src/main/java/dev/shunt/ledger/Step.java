package dev.shunt.ledger;

import dev.shunt.change.Phase;
import dev.shunt.change.Timeline;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.SetAside;
import dev.shunt.database.SourceOffset;
import dev.shunt.dataflow.Semantics;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Plan;
import dev.shunt.protocol.EpochWork;
import dev.shunt.protocol.Interim;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.RowPrice;
import dev.shunt.protocol.WritePart;
import dev.shunt.rehearsal.WrongView;
import dev.shunt.security.Users;
import dev.shunt.sql.text.FileEdits;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.ClusterShape;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A record in the log. Each names the state that it was decided on, and is void if that has moved on. */
public sealed interface Step {
    /** Changes nothing. That it commits shows that its author was still the coordinator. */
    record Confirm() implements Step {}

    /**
     * A load of {@code largeRows} or more enters the backlog only by {@link AdvanceLoad}.
     * It gets {@link Twins} and {@link LoadLocks}.
     */
    record AcceptWrites(List<WritePart> parts, long largeRows, List<Cleared> cleared) implements Step {
        public AcceptWrites(List<WritePart> parts, long largeRows) {
            this(parts, largeRows, List.of());
        }

        public AcceptWrites(List<WritePart> parts) {
            this(parts, Long.MAX_VALUE);
        }
    }

    /** Says that a transaction has none of the keys that this large load has locked. */
    record Cleared(WritePart.Id transaction, long load) {}

    /** Gives an open load its place in the order of commits, ahead of all later changes of the keys within these bounds. */
    record ReserveLoad(long load, List<KeyBounds> bounds) implements Step {}

    /** Lets so many more rows of the large load into the backlog, if there still is one. A slice that has more is divided. */
    record AdvanceLoad(long rows) implements Step {}

    record PublishInterim(Interim interim, long atMillis) implements Step {}

    /** Drops the pieces of a transaction whose gateway has stopped sending. */
    record AbandonWrite(WritePart.Id transaction) implements Step {}

    /** Until it commits or is abandoned, nodes keep its files. */
    record OpenLoad(long load) implements Step {}

    record AbandonLoad(long load) implements Step {}

    /**
     * The first step of an {@link Import}. No store but the tables is computed until its views are built afterwards.
     *
     * @param failed stores that could not be computed before, and must not keep the others from being built
     */
    record BeginImport(
            ClusterShape shape, Users users, Journal journal, Chronicle chronicle, List<StoreId> failed, long atMillis)
            implements Step {}

    /** Void unless a checkpoint holds all writes. The source offsets replace the importer's. */
    record EndImport(List<SourceOffset> sourceOffsets) implements Step {}

    record Reshape(ClusterShape shape) implements Step {}

    record ChangeUsers(Users users) implements Step {}

    /** Replaces the users after a vouch. Void unless they are still at that version. */
    @Since(AdoptUsers.LEVEL)
    record AdoptUsers(long replacedVersion, Users users) implements Step {
        public static final int LEVEL = 5;
    }

    record ChangeSinks(Map<String, DeclaredSink> before, Map<String, DeclaredSink> after) implements Step {}

    record Place(Placement placement) implements Step {}

    record StartGeneration(Generation generation, CheckpointId from) implements Step {}

    /** Ends the generation, and leaves the numbers up to this one unused. */
    record SkipGenerations(long upTo) implements Step {}

    /**
     * Says that every store that is not set aside is as these semantics would have computed it.
     *
     * @param inheritsPlans whether some view without stores may still be as another version has planned it
     */
    record AdoptSemantics(Semantics semantics, boolean inheritsPlans) implements Step {}

    /** While they are held, the feature level is not raised unasked. */
    record HoldUpgrades(boolean held) implements Step {}

    record RecordCheckpoint(
            Checkpoint checkpoint,
            List<FillProgress> progress,
            long atMillis,
            @Since(EpochWork.LEVEL) Optional<List<RowPrice>> prices)
            implements Step {
        public RecordCheckpoint(Checkpoint checkpoint, List<FillProgress> progress, long atMillis) {
            this(checkpoint, progress, atMillis, Optional.empty());
        }
    }

    /** Notes how far a migration's scans have come, and what they have read again, whether or not a checkpoint will hold it. */
    @Since(RecordScans.LEVEL)
    record RecordScans(FillProgress progress) implements Step {
        public static final int LEVEL = 5;
    }

    record Publish(Publication publication, long atMillis) implements Step {}

    /** Puts a request in the queue, or notes what a queued one would do now that it has been planned again. */
    record Enqueue(QueuedMigration entry) implements Step {}

    /** Ends a queued migration that was refused when its turn came, or had nothing left to do. */
    record Dequeue(long migration, Phase outcome, String detail, long atMillis) implements Step {}

    record BeginMigration(Migration migration, int firstFreeNumber) implements Step {
        BeginMigration with(Plan plan) {
            return new BeginMigration(migration.with(plan), firstFreeNumber);
        }
    }

    /**
     * Carries a running migration out by another plan, from its start, and ends the generation, so that nothing which was
     * built by the old plan can be recorded for the new.
     */
    record Replan(Migration migration, int firstFreeNumber) implements Step {}

    /**
     * Frees a running migration's hidden state, puts it back in the queue under its number, and ends the generation. Views
     * that it had stopped are set aside.
     *
     * @param awaitsAgreement and {@code failedRehearsal} are as in {@link Restart}
     */
    record Requeue(
            long migration, String reason, boolean awaitsAgreement, Optional<WrongView> failedRehearsal, long atMillis)
            implements Step {
        public Requeue(long migration, String reason, boolean awaitsAgreement, long atMillis) {
            this(migration, reason, awaitsAgreement, Optional.empty(), atMillis);
        }

        public Requeue(long migration, String reason, long atMillis) {
            this(migration, reason, false, atMillis);
        }
    }

    /** Says where a generation's shards stand, after an epoch whose writes they have taken back. */
    record Abort(long generation, CommitPoint point) {}

    /**
     * Lets a migration's hidden state miss writes, and ends the generation unless that has aborted the epoch. It keeps what it has built, but cannot be swapped in or
     * read until a later checkpoint has it finished.
     */
    @Since(5)
    record FallBehind(long migration, @Since(6) Optional<Abort> after) implements Step {}

    /** Frees the hidden state of a hold, which stays held. It cannot be read or swapped in until it has been built again. */
    @Since(5)
    record FreeHold(long migration, String reason) implements Step {}

    /** A {@link Requeue} of a hold that was freed, for its promotion. Its limit on disk is not enforced meanwhile, as a live version has none. */
    @Since(5)
    record RefillHold(long migration, long atMillis) implements Step {}

    /** Undoes a {@link RefillHold} that cannot lead to a swap. The hold is freed again. */
    @Since(5)
    record EndPromotion(long migration, String reason, long atMillis) implements Step {}

    /**
     * The point of no return: the new catalog and dataflow replace the old.
     *
     * @param text the migration's edits as the coordinator has merged and checked them. Without it each voter merges them
     * @param sources the new records of the sources that the migration declares. It is void unless each follows the one in force
     * @param timeline for the history
     */
    record Swap(
            long migration,
            long atMillis,
            @Since(5) Optional<MergedText> text,
            @Since(5) Optional<List<SourceOffset>> sources,
            @Since(6) Optional<Timeline> timeline)
            implements Step {
        public Swap(long migration, long atMillis, Optional<MergedText> text) {
            this(migration, atMillis, text, Optional.empty(), Optional.empty());
        }

        public Swap(long migration, long atMillis) {
            this(migration, atMillis, Optional.empty());
        }
    }

    /** A step that has this is void unless that version is live. */
    record MergedText(long version, FileEdits files) {}

    /** Puts in the semicolons that a swap before feature level 5 has left out of the live text. It changes no definition. */
    @Since(5)
    record MendText(MergedText text) implements Step {}

    /** The compensation for all before the swap: with the live dataflow back in force, shards free the hidden state. */
    record RollBack(long migration, String reason, long atMillis) implements Step {}

    /** Frees the state that this version, if it is still live, retains of the one before. */
    record Release(long version) implements Step {}

    /**
     * Stops keeping these stores and all below them fresh, from the published point on. It ends the generation, unless that can stop them there.
     *
     * @param keepsRows present if their rows are sound, so that they need only catch up
     */
    record SetAsideStores(
            List<StoreId> stores,
            SetAside.Cause cause,
            String reason,
            long atMillis,
            @Since(6) Optional<Abort> after,
            @Since(SetAside.Round.LEVEL) Optional<Boolean> keepsRows)
            implements Step {
        public SetAsideStores(List<StoreId> stores, SetAside.Cause cause, String reason, long atMillis) {
            this(stores, cause, reason, atMillis, Optional.empty(), Optional.empty());
        }

        public SetAsideStores of(List<StoreId> others) {
            return new SetAsideStores(others, cause, reason, atMillis, after, keepsRows);
        }

        public SetAsideStores after(Optional<Abort> abort) {
            return new SetAsideStores(stores, cause, reason, atMillis, abort, keepsRows);
        }

        public SetAsideStores keepingRows() {
            return new SetAsideStores(stores, cause, reason, atMillis, after, Optional.of(true));
        }
    }

    /** Says that a recorded checkpoint has all backfills of a round attached. Its stores are fresh again, or begin the next from its end. */
    @Since(SetAside.Round.LEVEL)
    record EndRound(int round) implements Step {}

    /** Its stores stop catching up, and wait to be built again. Their views go on answering where they stand. */
    @Since(SetAside.Round.LEVEL)
    record GiveUpRound(int round) implements Step {}

    /**
     * Begins a {@link LoadRound}. Void unless the large load after that point has rows to come, and reads use its twins.
     *
     * @param patienceMillis how long its backfills may run
     */
    @Since(SetAside.Round.LEVEL)
    record BeginLoadRound(CommitPoint from, long patienceMillis) implements Step {}

    /** Notes orders of a deposed coordinator that workers refused. */
    record CountRefusals(int count) implements Step {}
}
