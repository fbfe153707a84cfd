package dev.shunt.topology;

/** How far a node is in or out of the cluster. It only ever moves down this list. */
public enum MembershipState {
    /** Added, and given replicas when it answers. Nothing depends on it yet, so it may never start. */
    JOINING,
    MEMBER,
    /** Still serves what it has, while that is made again elsewhere. */
    DRAINING,
    /** Holds nothing that is needed. Its number is never used again. */
    REMOVED
}
