package dev.shunt.coordinator.epoch;

import java.util.function.Supplier;

/** What a generation's {@link EpochDriver} does now. */
sealed interface NextStep {
    record Wait(EpochsWait reason) implements NextStep {}

    /** An epoch that stamps the changelogs comes first, if they have anything new. */
    record CutCheckpoint() implements NextStep {}

    /** With whatever has been committed, which may be nothing. It does as much for the backfills as an epoch of their own. */
    record RunWrites() implements NextStep {}

    record RunBackfills() implements NextStep {}

    /** For a new dataflow, a stamp or a merge, while the writes must wait. */
    record RunEmpty() implements NextStep {}

    /**
     * @param scansLogged whether the log has the progress that a checkpoint would hold
     * @param awaitsLastSave whether a swap needs the next checkpoint, which an epoch would put off
     */
    record State(
            boolean busy,
            boolean feedsALoad,
            boolean checkpointDue,
            boolean scansLogged,
            boolean handsOver,
            boolean memoryFull,
            boolean awaitsLastSave) {}

    enum Writes {
        NOT_DUE,
        DUE,
        /** They are due, but wait for a migration to draw level. */
        IN_A_GAP
    }

    /** Who wants an epoch. */
    record Demand(Writes writes, boolean backfills, boolean others) {}

    /** @param demand is asked only if an epoch could start, as asking opens gaps and has the backfills watched */
    static NextStep of(State state, Supplier<Demand> demand) {
        if (state.busy) {
            return new Wait(EpochsWait.WORKERS);
        }
        if (state.feedsALoad) {
            return new Wait(EpochsWait.LOG);
        }
        if (state.checkpointDue) {
            return state.scansLogged ? new CutCheckpoint() : new Wait(EpochsWait.LOG);
        }
        if (state.handsOver) {
            return new Wait(EpochsWait.HANDOVER);
        }
        if (state.memoryFull) {
            return new Wait(EpochsWait.MEMORY);
        }
        return state.awaitsLastSave ? new Wait(EpochsWait.CHECKPOINT) : serve(demand.get());
    }

    private static NextStep serve(Demand demand) {
        return switch (demand.writes) {
            case DUE -> new RunWrites();
            case NOT_DUE, IN_A_GAP -> {
                boolean inAGap = demand.writes == Writes.IN_A_GAP;
                if (demand.backfills) {
                    yield new RunBackfills();
                }
                if (demand.others) {
                    yield inAGap ? new RunEmpty() : new RunWrites();
                }
                yield new Wait(inAGap ? EpochsWait.MIGRATION : EpochsWait.WRITES);
            }
        };
    }
}
