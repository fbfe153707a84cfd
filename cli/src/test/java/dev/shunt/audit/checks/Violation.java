package dev.shunt.audit.checks;

/** Evidence that a promise was broken. */
public record Violation(Promise promise, String evidence) {
    public enum Promise {
        DURABLE,
        FAILED_MEANS_NOT_COMMITTED,
        ONE_POINT_AND_ONE_VERSION,
        NO_LOST_UPDATE,
        NEVER_BACKWARDS,
        READ_YOUR_WRITES,
        REPEATABLE_READ,
        FRESH,
        AVAILABLE,
        CLEAR_ERRORS,
        COMMANDS,
        REFUSED_MEANS_UNCHANGED,
        ADMITTED_MEANS_FINISHED,
        STOPPED_VIEWS,
        HELD_VERSION,
        SOURCE_ROWS,
        SOURCE_FRESHNESS,
        SELF_REPAIR
    }

    @Override
    public String toString() {
        return promise + ": " + evidence;
    }
}
