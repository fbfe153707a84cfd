package dev.shunt.sources.kafka;

import dev.shunt.sources.compare.Binlog;
import dev.shunt.sources.compare.LogEnd;
import dev.shunt.sources.compare.StreamProgress;
import dev.shunt.sources.sink.Halt;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Halts a source at a transaction that MySQL lacks. A new primary numbers its commits under another UUID, so no record tells of that. */
final class LostCommits {
    /** A server sends a transaction before it counts that as executed, and for long if it waits for a replica. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final Duration POLL = Duration.ofMillis(5);

    private final Binlog log;
    private final BinlogWatch watch;
    private final boolean isSameServer;
    private LogEnd end;

    /** @param start where the last run stood */
    LostCommits(Binlog log, BinlogWatch watch, Optional<BinlogWatch.Mark> start) {
        this.watch = watch;
        this.log = log;
        end = log.endOfLog();
        isSameServer = start.map(BinlogWatch.Mark::server).equals(end.binlog().map(LogEnd.InBinlog::server));
    }

    void requireNoneIn(StreamProgress transactions) {
        for (long start = System.nanoTime(); isAhead(transactions); LockSupport.parkNanos(POLL.toNanos())) {
            if (System.nanoTime() - start > PATIENCE.toNanos()) {
                String why =
                        "its origin lacks transactions that the connector has sent, as after a failover that lost commits; if it is the"
                                + " server that the connector reads, save the rows that you need, "
                                + OriginTable.TAKE_A_SNAPSHOT;
                // The watch has a mark only if it has found the last change in this server's log.
                throw isSameServer || watch.mark().isPresent() ? Halt.retrying(why) : Halt.stopped(why);
            }
        }
    }

    private boolean isAhead(StreamProgress transactions) {
        if (!transactions.isBeyond(end)) {
            return false;
        }
        end = log.endOfLog();
        return transactions.isBeyond(end);
    }
}
