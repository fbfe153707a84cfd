package dev.shunt.engine.guard;

import java.time.Duration;

/**
 * What computing views may take of one node, whatever the coordinator's {@link WorkLimit} allows.
 *
 * @param bytes for the long values, and the rows of rankings and windows, that an epoch holds on all shards. Half as much
 *     again is for changes and rows on their way, which spill or are packed beyond that
 * @param epochTime the processor time that one shard may spend on a transaction, beyond what its rows explain
 * @param rowTime the processor time for one row outside an epoch, where nobody waits for it
 */
public record NodeLimit(
        long bytes,
        Duration epochTime,
        Duration rowTime,
        ThreadMeter meter,
        Trail trail,
        ExtraWork extraWork,
        StoreTimes times) {
    public static final NodeLimit NONE = of(Long.MAX_VALUE, ThreadMeter.NONE);

    public NodeLimit(long bytes, Duration epochTime, Duration rowTime, ThreadMeter meter) {
        this(bytes, epochTime, rowTime, meter, Trail.NONE, ExtraWork.NONE, new StoreTimes(System::nanoTime));
    }

    public NodeLimit leaving(Trail other) {
        return new NodeLimit(bytes, epochTime, rowTime, meter, other, extraWork, times);
    }

    public NodeLimit counting(ExtraWork other) {
        return new NodeLimit(bytes, epochTime, rowTime, meter, trail, other, times);
    }

    /** Two such epochs and their replays still leave the other views fresh. */
    public static NodeLimit of(long bytes, ThreadMeter meter) {
        return new NodeLimit(bytes, Duration.ofSeconds(2), Duration.ofSeconds(20), meter);
    }
}
