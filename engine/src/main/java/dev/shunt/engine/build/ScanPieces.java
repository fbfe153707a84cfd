package dev.shunt.engine.build;

import dev.shunt.batch.PositionRange;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One led shard's way through one pass. It deals pieces in the order of their keys, to this node's tasks and to followers, and any number
 * run at once. Safe from any thread.
 */
final class ScanPieces {
    /** A loan, or a piece of more than a buffer, has at most this part of what is left, so that all who scan end at about the same time. */
    private static final int LOANS_IN_THE_REST = 4;

    /**
     * Neighbouring pieces, which count as one.
     *
     * @param pieces none if an earlier generation has left none
     * @param ranges for each backfill
     */
    record Deal(List<ScanPiece> pieces, List<ScanRange> ranges, boolean isLast) {
        long rows() {
            return pieces.stream().mapToLong(ScanPiece::rows).sum();
        }
    }

    final ScanPlan plan;
    final int shard;
    final ScanReader reader;
    final AtomicLong allowance;

    /** About how many stored rows the pass starts from. */
    final long rows;

    private final BulkBuilder builder;
    private final Deque<ScanPiece> pieces = new ArrayDeque<>();

    /** A pass that cannot be cut may be far cheaper here than in any other way, so it stays. */
    private boolean canBeCut;

    private volatile long rowsToLend;
    private volatile boolean isDealt;

    ScanPieces(ScanPlan plan, int shard, ShardSnapshot snapshot, ScanPoint start, BulkBuilder builder) {
        this.plan = plan;
        this.shard = shard;
        this.builder = builder;
        boolean resumes = start.position() == null || start.position().length > 0;
        reader = new ScanReader(plan, shard, snapshot, resumes, builder);
        allowance = plan.isPaced()
                ? builder.allowance(plan.backfills.getFirst().migration, shard)
                : new AtomicLong(Long.MAX_VALUE);
        rows = plan.isWhole() ? rowsOfLargestPart(snapshot) : rowsThatDiffer(snapshot);
        if (start.position() != null) {
            pieces.add(new ScanPiece(
                    resumes ? PositionRange.ALL.from(start.position()) : PositionRange.ALL, Long.MAX_VALUE));
            rowsToLend = rowsOfLargestPart(snapshot);
        }
    }

    private long rowsOfLargestPart(ShardSnapshot snapshot) {
        return plan.source.stores.keySet().stream()
                .flatMap(store -> snapshot.now().get(store).values().stream())
                .mapToLong(Trace::storedRows)
                .max()
                .orElse(0);
    }

    private long rowsThatDiffer(ShardSnapshot snapshot) {
        return plan.source.stores.keySet().stream()
                .mapToLong(store -> StoreDifference.unsharedRows(
                        snapshot.before().get(store), snapshot.now().get(store)))
                .sum();
    }

    /** The next piece, of about so many rows. Empty if followers have had the last. */
    Optional<Deal> take(long size, WorkContext work) {
        Deal deal;
        synchronized (this) {
            if (isDealt) {
                return Optional.empty();
            }
            long most = Math.max(work.sizes().bufferRows(), rowsToLend / LOANS_IN_THE_REST);
            deal = begin(pieces.isEmpty() ? List.of() : List.of(next(Math.min(size, most), work)));
        }
        return Optional.of(announced(deal));
    }

    /** The next pieces for a follower, of about so many rows each and in all. */
    Optional<Deal> lend(long size, long rows, WorkContext work) {
        Deal deal;
        synchronized (this) {
            if (pieces.isEmpty() || plan.hasEnded()) {
                return Optional.empty();
            }
            cut(size, work);
            if (!canBeCut) {
                return Optional.empty();
            }
            var lent = new ArrayList<ScanPiece>();
            long left = Math.min(rows, rowsToLend / LOANS_IN_THE_REST);
            do {
                lent.add(next(size, work));
                left -= lent.getLast().rows();
            } while (left >= size && !pieces.isEmpty());
            deal = begin(lent);
        }
        return Optional.of(announced(deal));
    }

    private ScanPiece next(long size, WorkContext work) {
        cut(size, work);
        ScanPiece piece = pieces.removeFirst();
        while (!pieces.isEmpty() && piece.rows() + pieces.getFirst().rows() <= size) {
            ScanPiece more = pieces.removeFirst();
            piece = new ScanPiece(more.keys().from(piece.keys().start()), piece.rows() + more.rows());
        }
        rowsToLend = pieces.isEmpty() ? 0 : rowsToLend - piece.rows();
        return piece;
    }

    private void cut(long size, WorkContext work) {
        boolean wasCut = cutFirst(work.sizes().bufferRows(), work);
        if (cutFirst(size, work) || wasCut) {
            canBeCut |= pieces.size() > 1;
            rowsToLend = canBeCut ? pieces.stream().mapToLong(ScanPiece::rows).sum() : 0;
        }
    }

    private boolean cutFirst(long size, WorkContext work) {
        boolean isTooLarge = pieces.getFirst().rows() / 2 >= size;
        if (isTooLarge) {
            reader.rows()
                    .split(pieces.removeFirst().keys(), size, work)
                    .reversed()
                    .forEach(keys -> pieces.addFirst(new ScanPiece(keys, size)));
        }
        return isTooLarge;
    }

    /** Under the lock, so that no piece is in an earlier range than one before it. */
    private Deal begin(List<ScanPiece> dealt) {
        byte[] next = pieces.isEmpty() ? null : pieces.getFirst().keys().start();
        isDealt = next == null;
        List<ScanRange> ranges = plan.members.stream()
                .map(member -> member.backfill().pieceBegan(shard, member.passNumber(), next))
                .toList();
        return new Deal(dealt, ranges, isDealt);
    }

    private Deal announced(Deal deal) {
        if (deal.isLast) {
            builder.lender.observeScans();
            builder.borrower.review();
        }
        return deal;
    }

    /** All its rows have been sent, and counted. */
    void ended(Deal deal, long rowsRead) {
        for (int index = 0; index < plan.members.size(); index++) {
            ScanPlan.Member member = plan.members.get(index);
            member.backfill().pieceEnded(deal.ranges.get(index), shard, member.passNumber(), rowsRead);
        }
    }

    /** Whether its last piece has begun. */
    boolean isDealt() {
        return isDealt;
    }

    /** About how many are left that a follower could read. Until it is first cut, a difference is taken to need all rows. */
    long rowsToLend() {
        return rowsToLend;
    }
}
