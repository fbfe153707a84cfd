package dev.shunt.admin;

/**
 * How one sink is doing. It is {@code COPYING} while it makes its topic equal to a snapshot.
 *
 * @param records those that it has committed since this node began to coordinate
 * @param lagSeconds how long ago its topic last had all of the changelog, or else this node began to coordinate
 */
public record SinkStatus(
        String name,
        String view,
        String topic,
        SourceStatus.State state,
        String detail,
        long records,
        double lagSeconds) {
    public boolean hasFailed() {
        return state == SourceStatus.State.STOPPED || state == SourceStatus.State.RETRYING;
    }
}
