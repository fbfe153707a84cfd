package dev.shunt.trace;

/**
 * What must be kept beside the bytes of a {@link PackedRun}. Those end in its index, which has the checksums of all the others.
 *
 * @param retractions how many of the rows may cancel an older one
 */
public record RunSummary(long rows, long retractions, long bytes, int indexBytes, int indexChecksum) {
    Extent index() {
        return new Extent(bytes - indexBytes, indexBytes, indexChecksum);
    }
}
