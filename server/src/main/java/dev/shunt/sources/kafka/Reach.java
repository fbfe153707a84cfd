package dev.shunt.sources.kafka;

import dev.shunt.sources.compare.LogEnd;
import dev.shunt.sources.compare.StreamProgress;
import java.util.List;
import java.util.Optional;

/** How far some whole transactions reach in the origin's log. */
record Reach(LogPoints commits, Optional<BinlogWatch.Mark> binlog) implements StreamProgress {
    static final Reach NONE = new Reach(LogPoints.NONE, Optional.empty());

    @Override
    public boolean hasReached(LogEnd end) {
        return isBeyond(end)
                || binlog.flatMap(mark -> end.binlog().filter(mark::hasReached)).isPresent();
    }

    @Override
    public boolean isBeyond(LogEnd end) {
        LogPoints logged = LogPoints.NONE;
        for (String transaction : end.transactions()) {
            logged = logged.upTo(LogPoint.ofCommit(transaction));
        }
        List<LogPoint> landed = commits.highest().entrySet().stream()
                .map(last -> new LogPoint(last.getKey(), last.getValue()))
                .toList();
        // Places from before GTIDs were turned on mean nothing after a failover.
        boolean hasGtids = !landed.stream().allMatch(LogPoint::isInAFile);
        return !landed.stream().filter(point -> !hasGtids || !point.isInAFile()).allMatch(logged::reaches);
    }
}
