package dev.shunt.log.trust;

/**
 * What a node says of its log.
 *
 * @param voterSet from a trusted node, both sets of a move to an even number of voters, until that is surely committed
 * @param intact false if the node knows that it lacks something that it once had: its disk was empty or damaged
 * @param trusted whether its voter runs, and its log has reached its {@link Floor}, so that its disk is surely not old
 * @param leads whether it believes that it is the leader
 */
public record LogReport(
        long term, LogPosition last, VoterSet voterSet, boolean intact, boolean trusted, boolean leads) {}
