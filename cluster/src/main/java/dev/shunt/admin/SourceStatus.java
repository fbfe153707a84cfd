package dev.shunt.admin;

import java.util.Optional;

/**
 * How one source is doing.
 *
 * @param detail where it has got to, or what is in its way
 * @param changes the rows that it has written or deleted, in all
 * @param rejected the records that it has put in its table of rejects, in all
 * @param lag what it has yet to read: records of Kafka, or bytes of PostgreSQL's log
 */
public record SourceStatus(
        String name,
        SourceSpec.Kind kind,
        State state,
        String detail,
        long changes,
        long rejected,
        Optional<Long> lag) {
    public enum State {
        STARTING,
        /** Its tables do not yet stand at one point of the database that they come from. */
        COPYING,
        STREAMING,
        /** Something is out of reach, and it keeps trying. */
        RETRYING,
        /** It needs a person. All that came before the trouble is committed, and nothing after. */
        STOPPED,
        /** No longer declared. It keeps its position until it is reset. */
        REMOVED
    }
}
