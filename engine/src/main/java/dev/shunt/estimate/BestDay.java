package dev.shunt.estimate;

/**
 * What the present writes would take under the new graph, in parts of the cluster's time, if epochs grew as long as they may and the
 * old version were no longer retained. It is for refusals that nobody asked for, which must not rest on a bad day, or on a guess
 * that the cluster outruns.
 *
 * @param upkeepShare for the added state
 * @param clockShare the part of that which the passing of time takes, without any write
 * @param loadAfter for the whole graph, if the added state does not fit beside the rest; or else the same as {@code upkeepShare}
 * @param sentPerSecond those writes, in rows as clients send them
 */
public record BestDay(double upkeepShare, double clockShare, double loadAfter, double sentPerSecond) {
    public static final BestDay IDLE = new BestDay(0, 0, 0, 0);

    /** A refusal rests on a close look, whose counts are tested to this factor. New state that takes so many times the upkeep of the old is costlier. */
    private static final double CLEARLY_COSTLIER = 2;

    /** Even a cluster that is always busy is taken to have some room, so that it can still be changed. */
    private static final double MOST_LOAD_THAT_STAYS = 0.75;

    /** The load of a cluster that is nearly idle says little of its speed. */
    private static final double LEAST_LOAD_THAT_SHOWS = 0.125;

    /**
     * A count of upkeep can be many times too high, as it takes each change of a store to reach as many rows as the average, and to reach
     * other rows than the changes of the next store. But the state that is replaced takes at most the load that is measured now. So
     * as much of the new state as may be like it is priced as that is, and only the rest by its count.
     */
    static BestDay of(WorkCount count, Replacement replacement, Observations observed, Speed speed) {
        Observations.Traffic traffic = observed.traffic();
        double loadNow = leastLoad(traffic);
        double shownIn = Math.max(loadNow, Math.max(LEAST_LOAD_THAT_SHOWS, traffic.load() / 2));
        // Epochs that are long already have little more to gain, and new state is no cheaper in them than the present
        // state.
        double stepsPerSecond = Math.max(
                Steps.ofChanges(traffic.allRowsPerSecond()) / shownIn,
                2
                        * observed.shape().shardCount()
                        * Math.max(speed.stepsPerSecond(), Speed.FIRST_GUESS.stepsPerSecond()));
        double added = count.leastUpkeepSteps();
        double clock = count.total(work -> work.leastClockSteps) / stepsPerSecond;
        double counted = added / stepsPerSecond;
        if (loadNow + counted <= 1 || (counted <= 1 && added <= CLEARLY_COSTLIER * replacement.stepsOfFreedWrites())) {
            return new BestDay(counted, clock, counted, traffic.sentPerSecond());
        }
        double freed = replacement.freedSteps();
        if (freed > 0 && (counted > 1 || added > CLEARLY_COSTLIER * freed)) {
            added = Math.min(added, replacement.leastLastingSteps().orElse(added));
        }
        double ofFreedPerSecond = Math.max(stepsPerSecond, CLEARLY_COSTLIER * replacement.leastFreedSteps() / shownIn);
        double alike = Math.min(added, CLEARLY_COSTLIER * replacement.leastFreedSteps());
        double upkeep = alike / ofFreedPerSecond + (added - alike) / stepsPerSecond;
        // State that replaces other state may well cost no more than that did.
        double loadAfter =
                added > CLEARLY_COSTLIER * freed ? upkeep + Math.max(0, loadNow - freed / ofFreedPerSecond) : upkeep;
        return new BestDay(upkeep, Math.min(clock, upkeep), loadAfter, traffic.sentPerSecond());
    }

    /** How many of the rows that clients send in a second would fill the cluster, if they were of the present kind. */
    double mostSentPerSecond() {
        return clockShare >= 1 ? 0 : sentPerSecond * (1 - clockShare) / (loadAfter - clockShare);
    }

    private static double leastLoad(Observations.Traffic traffic) {
        double empty = CostModel.SECONDS_OF_AN_EMPTY_EPOCH;
        double forRows = 1 - empty / Math.max(empty, traffic.epochSeconds());
        return traffic.load() * Math.min(forRows, MOST_LOAD_THAT_STAYS);
    }
}
