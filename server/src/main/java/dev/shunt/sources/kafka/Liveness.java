package dev.shunt.sources.kafka;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/**
 * The time up to which the connector is known to have sent all of its origin's commits. Topics that have been read to their ends prove
 * nothing, as the connector may be dead, cut off or behind. A transaction's end does, and PostgreSQL's heartbeat is a transaction.
 */
final class Liveness {
    private static final Duration SILENCE_WORTH_TELLING = Duration.ofSeconds(10);
    /** MySQL's connector also sends heartbeats while it works off a backlog, between the ends of old transactions. */
    private static final Duration QUIET_BEFORE_A_HEARTBEAT = Duration.ofMillis(500);

    private final TopicAdmin admin;
    /** Only MySQL's connector sends one just when it has heard from its server. */
    private final Optional<String> heartbeats;

    private long provedAtMillis;
    private long lastEndMillis;

    Liveness(Map<String, String> connector, boolean isPostgres, TopicAdmin admin, long provedAtMillis) {
        this.admin = admin;
        this.provedAtMillis = provedAtMillis;
        heartbeats = Optional.of(connector.getOrDefault("topic.heartbeat.prefix", "__debezium-heartbeat") + "."
                        + connector.get("topic.prefix"))
                .filter(_ -> !isPostgres);
    }

    /** Of the origin's clock and the connector's, the one that is behind counts. */
    void pass(Ends.End end) {
        lastEndMillis = end.sentMillis();
        prove(Math.min(end.committedMillis(), end.sentMillis()));
    }

    void pass(SnapshotReport complete) {
        prove(complete.span().fromMillis());
    }

    /** It holds once all that the topics have after this call has landed. */
    long provedAtMillis() {
        heartbeats
                .flatMap(admin::latestMillisOf)
                .filter(sent -> sent > lastEndMillis + QUIET_BEFORE_A_HEARTBEAT.toMillis())
                .ifPresent(this::prove);
        return provedAtMillis;
    }

    /** For the source's status. */
    String describe() {
        long silence = System.currentTimeMillis() - provedAtMillis;
        if (silence < SILENCE_WORTH_TELLING.toMillis()) {
            return "";
        }
        return "; the last sign of its origin is %d s old, so see that the connector runs%s"
                .formatted(
                        silence / 1000,
                        heartbeats
                                .map(topic -> ", with heartbeat.interval.ms=1000 and"
                                        + " connect.keep.alive.interval.ms=3000, and that this source may describe "
                                        + topic)
                                .orElse(""));
    }

    private void prove(long millis) {
        provedAtMillis = Math.max(provedAtMillis, Math.min(millis, System.currentTimeMillis()));
    }
}
