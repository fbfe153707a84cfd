package dev.shunt.audit.history;

/** One request to one node. Like all times in a history, these are microseconds on the recorder's clock. */
public record Call(int node, int connection, long start, long end, Outcome outcome, String sqlState, String message) {
    public enum Outcome {
        DONE,
        /** Certainly not committed. */
        FAILED,
        /** It may be committed, even long after the call has ended. */
        UNKNOWN
    }

    public boolean done() {
        return outcome == Outcome.DONE;
    }

    public boolean lostItsConnection() {
        return sqlState.startsWith("08");
    }

    @Override
    public String toString() {
        return "on node %d from %s to %s%s"
                .formatted(
                        node,
                        History.seconds(start),
                        History.seconds(end),
                        done() ? "" : " (" + sqlState + " " + message + ")");
    }
}
