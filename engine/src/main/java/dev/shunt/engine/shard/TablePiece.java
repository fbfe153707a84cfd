package dev.shunt.engine.shard;

import dev.shunt.engine.program.SourceNode.InputNode;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.store.TableLayout;
import dev.shunt.engine.table.Segment;
import dev.shunt.engine.table.Segments;
import dev.shunt.storage.StateReader;
import dev.shunt.value.vector.Batch;
import java.util.List;

/** One epoch's piece of a scan of a table. Each block goes to the inputs as a batch, and its loose rows one by one. */
final class TablePiece {
    private final TableLayout table;
    private final Outgoing outgoing;
    private final List<InputNode> inputs;
    private final List<BatchPartials> partials;
    private final int bulk;
    private long packedRows;
    private long looseRows;

    /** {@code bulk} is the {@link dev.shunt.dataflow.FillBudget}'s. */
    TablePiece(TableLayout table, Outgoing outgoing, List<InputNode> inputs, int bulk) {
        this.table = table;
        this.outgoing = outgoing;
        this.inputs = inputs;
        this.partials = inputs.stream().map(outgoing::batchPartials).toList();
        this.bulk = bulk;
    }

    long rowsRead() {
        return packedRows + looseRows;
    }

    /** The rows that the piece counts for so far, which are never more than it read. */
    long charge() {
        long made = 0;
        for (BatchPartials each : partials) {
            made += each.charge();
        }
        return Math.min(rowsRead(), looseRows + Math.ceilDiv(packedRows, bulk) + made / inputs.size());
    }

    /** Feeds rows until their charge reaches the limit, and returns where it stopped. */
    FillCursor scan(StateReader state, FillCursor from, long limit) {
        FillCursor reached = FillCursor.END;
        try (Segments segments = table.segments(state, from.next())) {
            for (Segment segment = segments.next(); segment != null; segment = segments.next()) {
                int until = Math.clamp(limit - charge(), 0, segment.size());
                feed(segment, until);
                if (until < segment.size()) {
                    reached = FillCursor.at(segment.key(until));
                    break;
                }
            }
        }
        partials.forEach(BatchPartials::flush);
        return reached;
    }

    private void feed(Segment segment, int until) {
        Batch packed = table.packedRows(segment, until);
        List<Change> loose = table.looseRows(segment, until);
        for (int index = 0; index < inputs.size(); index++) {
            InputNode input = inputs.get(index);
            if (packed.size() > 0) {
                input.compiledInput().add(packed, input.batches().orElseThrow(), partials.get(index));
            }
            outgoing.feed(input, loose, FillCursor.END);
        }
        packedRows += packed.size();
        looseRows += loose.size();
    }
}
