package dev.shunt.coordinator.epoch;

import dev.shunt.database.CommitPoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The stretches of the log that are run in short epochs, as they were too much for one. What lies between them is replayed whole. */
final class Splits {
    private static final int PARTS = 16;

    private record Split(CommitPoint from, CommitPoint until, long transactionsEach) {
        boolean contains(CommitPoint point) {
            return point.covers(from) && !point.covers(until);
        }

        long latestEndAfter(CommitPoint point) {
            if (contains(point)) {
                return Math.min(until.position(), point.position() + transactionsEach);
            }
            return point.covers(until) ? Long.MAX_VALUE : from.position();
        }
    }

    private final List<Split> splits = new ArrayList<>();

    void add(CommitPoint from, CommitPoint until) {
        splits.add(new Split(from, until, Math.max(1, Math.ceilDiv(until.position() - from.position(), PARTS))));
    }

    /** No replay goes back beyond a checkpoint. */
    void forgetUpTo(CommitPoint checkpoint) {
        splits.removeIf(split -> checkpoint.covers(split.until));
    }

    /** Whether the writes after this point are in one. */
    boolean contain(CommitPoint point) {
        return splits.stream().anyMatch(split -> split.contains(point));
    }

    /** The parts that are left after this point are run as one. */
    void joinAfter(CommitPoint point) {
        if (contain(point)) {
            CommitPoint until = splits.stream()
                    .filter(split -> split.contains(point))
                    .map(Split::until)
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
            splits.replaceAll(
                    split -> split.contains(point) ? new Split(split.from, point, split.transactionsEach) : split);
            splits.add(new Split(point, until, until.position() - point.position()));
        }
    }

    CommitPoint latestEndAfter(CommitPoint point, CommitPoint committed) {
        return new CommitPoint(splits.stream()
                .mapToLong(split -> split.latestEndAfter(point))
                .reduce(committed.position(), Math::min));
    }
}
