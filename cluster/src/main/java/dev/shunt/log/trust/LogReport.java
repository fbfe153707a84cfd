package dev.shunt.log.trust;

/**
 * What a node says of its log.
 *
 * @param intact false if the node knows that it lacks something that it once had: its disk was empty or damaged
 * @param leads whether it believes that it is the leader
 */
public record LogReport(long term, LogPosition last, VoterSet voterSet, boolean intact, boolean leads) {}
