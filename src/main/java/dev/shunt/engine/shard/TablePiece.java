package dev.shunt.engine.shard;

import dev.shunt.engine.program.SourceNode.FeedNode;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.store.TableLayout;
import dev.shunt.engine.table.Segment;
import dev.shunt.engine.table.Segments;
import dev.shunt.storage.StateReader;
import dev.shunt.value.vector.Batch;
import java.util.List;

/** One epoch's piece of a scan of a table. Each block goes to the feeds as a batch, and its loose rows one by one. */
final class TablePiece {
    private final TableLayout table;
    private final Outgoing outgoing;
    private final List<FeedNode> feeds;
    private final List<BatchTallies> tallies;
    private final int bulk;
    private long packedRows;
    private long looseRows;

    /** {@code bulk} is the {@link dev.shunt.dataflow.FillBudget}'s. */
    TablePiece(TableLayout table, Outgoing outgoing, List<FeedNode> feeds, int bulk) {
        this.table = table;
        this.outgoing = outgoing;
        this.feeds = feeds;
        this.tallies = feeds.stream().map(outgoing::batchTallies).toList();
        this.bulk = bulk;
    }

    long rowsRead() {
        return packedRows + looseRows;
    }

    /** The rows that the piece counts for so far, which are never more than it read. */
    long charge() {
        long made = 0;
        for (BatchTallies each : tallies) {
            made += each.charge();
        }
        return Math.min(rowsRead(), looseRows + Math.ceilDiv(packedRows, bulk) + made / feeds.size());
    }

    /** Feeds rows until their charge reaches the limit, and returns where it stopped. */
    Cursor scan(StateReader state, Cursor from, long limit) {
        Cursor reached = Cursor.END;
        try (Segments segments = table.segments(state, from.next())) {
            for (Segment segment = segments.next(); segment != null; segment = segments.next()) {
                int until = Math.clamp(limit - charge(), 0, segment.size());
                feed(segment, until);
                if (until < segment.size()) {
                    reached = Cursor.at(segment.key(until));
                    break;
                }
            }
        }
        tallies.forEach(BatchTallies::flush);
        return reached;
    }

    private void feed(Segment segment, int until) {
        Batch packed = table.packedRows(segment, until);
        List<Change> loose = table.looseRows(segment, until);
        for (int index = 0; index < feeds.size(); index++) {
            FeedNode feed = feeds.get(index);
            if (packed.size() > 0) {
                feed.feeder().add(packed, feed.batches().orElseThrow(), tallies.get(index));
            }
            outgoing.feed(feed, loose, Cursor.END);
        }
        packedRows += packed.size();
        looseRows += loose.size();
    }
}
