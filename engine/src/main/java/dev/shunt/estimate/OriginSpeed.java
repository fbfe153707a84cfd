package dev.shunt.estimate;

import java.util.OptionalLong;

/**
 * How fast a source has read a sample of what it must read to fill a table's new columns.
 *
 * @param records how many it must read. Empty if that is one for each row
 */
public record OriginSpeed(double secondsPerRecord, OptionalLong records) {
    /** The origin has refused the sample, or is out of reach. */
    public static final OriginSpeed UNKNOWN = new OriginSpeed(0, OptionalLong.empty());
}
