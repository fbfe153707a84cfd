package dev.shunt.log.trust;

/**
 * What a node says of its log.
 *
 * @param intact false if the node knows that it lacks something that it once had: its disk was empty or damaged
 * @param trusted whether its log has reached its {@link Floor} since it started, so that its disk is surely not old
 * @param leads whether it believes that it is the leader
 */
public record LogReport(
        long term, LogPosition last, VoterSet voterSet, boolean intact, boolean trusted, boolean leads) {}
