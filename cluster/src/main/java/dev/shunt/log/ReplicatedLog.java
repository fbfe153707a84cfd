package dev.shunt.log;

import dev.shunt.topology.NodeId;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;

/** This node's part in the log. A node that is not a voter runs one too, and may be given a voter later. */
public interface ReplicatedLog {
    /** No run of elections gets this far. Only a vouch does, which makes the time of day in milliseconds the term. */
    long FIRST_TERM_AFTER_A_VOUCH = 1_000_000_000_000L;

    int MAX_ENTRY_BYTES = 15 << 20;

    /**
     * Appends through this node, if it leads, without blocking. Entries keep the order of the calls, though any may be
     * missing. The future gives what {@link LogApplier#apply} returned here, after a majority has flushed the entry.
     * Failure means that the outcome is unknown.
     */
    CompletableFuture<byte[]> append(byte[] entry);

    /** Succeeds if this node still led in {@code term} at some moment after the call. It waits for no disk and no entry. */
    CompletableFuture<Void> confirmLead(long term);

    /** The voting members, as far as this node knows. */
    SortedSet<NodeId> voters();

    /** On the leader, the voters that are up to date and may vote. */
    SortedSet<NodeId> votersCaughtUp();

    /**
     * A sole voter gives one only to a node that its command line names. Otherwise an old copy of its disk would know of
     * nobody to ask, and would serve alone.
     */
    boolean mayVote(NodeId node);

    /** On the leader, makes these nodes the voters: one more than now, which catches up before it counts, or one fewer. */
    CompletableFuture<Void> changeVoters(SortedSet<NodeId> voters);

    /** On the leader, has another voter stand for election as soon as it has every entry. Appends fail meanwhile. */
    CompletableFuture<Void> handOver(NodeId successor);
}
