package dev.shunt.engine.shard;

import dev.shunt.engine.program.SourceNode.FillNode;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.store.TableLayout;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.RowCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A trial of the other way to fill from a table: scan a snapshot, log the table's changes meanwhile, and then catch up
 * through the log. The snapshot is a fork of the table's spaces, so that it outlasts a failover as a cursor does.
 *
 * <p>The fill's cursor holds its phase, and after that the next key of the snapshot or the next number in the log.
 */
final class SnapshotFill {
    static final boolean CHOSEN = Boolean.getBoolean("shunt.snapshotFills");

    private static final byte SCANNING = 1;
    private static final byte CATCHING_UP = 2;
    private static final int SPACES = 5;

    private final ShardState state;
    private final TableLayout table;
    private final FillNode fill;
    private final Outgoing outgoing;
    private final List<Integer> spaces;
    private long charge;
    private long rowsRead;

    SnapshotFill(ShardState state, TableLayout table, FillNode fill, Outgoing outgoing) {
        this.state = state;
        this.table = table;
        this.fill = fill;
        this.outgoing = outgoing;
        this.spaces = spacesOf(fill.id());
    }

    /** The snapshot's, in the order of the table's, and then the log's. */
    static List<Integer> spacesOf(int fill) {
        return IntStream.range(0, SPACES)
                .mapToObj(index -> Integer.MIN_VALUE + SPACES * fill + index)
                .toList();
    }

    long charge() {
        return charge;
    }

    long rowsRead() {
        return rowsRead;
    }

    /** Logs, as one entry, those of an epoch's changes that a feed could notice. */
    void log(List<Change> changes) {
        var entry = new ByteWriter();
        for (Change change : changes) {
            if (fill.feeds().stream().anyMatch(feed -> change.affects(feed.mask()))) {
                write(entry, change.before());
                write(entry, change.after());
            }
        }
        if (entry.size() > 0) {
            byte[] last = state.get(spaces.getLast(), Keys.EMPTY);
            byte[] next = ByteBuffer.allocate(Long.BYTES)
                    .putLong(last == null ? 1 : ByteBuffer.wrap(last).getLong() + 1)
                    .array();
            state.put(spaces.getLast(), Keys.EMPTY, next.clone());
            state.put(spaces.getLast(), next, entry.toByteArray());
        }
    }

    /** {@code arrivals} is what the epoch added to the log, which is caught up with on top of the limit. */
    Cursor advance(Cursor cursor, long limit, int bulk, long arrivals) {
        if (!cursor.started()) {
            List<Integer> origins = table.spaces().all();
            IntStream.range(0, origins.size()).forEach(index -> state.fork(spaces.get(index), origins.get(index)));
            state.create(spaces.getLast());
        }
        byte[] next = cursor.started() ? Arrays.copyOfRange(cursor.next(), 1, cursor.next().length) : Keys.EMPTY;
        if (cursor.started() && cursor.next()[0] == CATCHING_UP) {
            return catchUp(next, limit + arrivals);
        }
        var piece = new TablePiece(table, outgoing, fill.feeds(), bulk);
        Cursor reached = piece.scan(snapshot(), Cursor.at(next), limit);
        charge = piece.charge();
        rowsRead = piece.rowsRead();
        if (!reached.finished()) {
            return at(SCANNING, reached.next());
        }
        spaces.subList(0, SPACES - 1).forEach(state::drop);
        return catchUp(new byte[Long.BYTES], limit);
    }

    private Cursor catchUp(byte[] from, long limit) {
        try (StateReader.Entries log = state.scan(spaces.getLast(), Keys.EMPTY, from)) {
            while (log.next()) {
                if (charge >= limit) {
                    return at(CATCHING_UP, log.key());
                }
                var changes = new ArrayList<Change>();
                for (var in = new ByteReader(log.value()); in.hasRemaining(); ) {
                    changes.add(Change.at(Keys.EMPTY, read(in), read(in), 1));
                }
                fill.feeds().forEach(feed -> outgoing.feed(feed, changes, Cursor.END));
                charge += changes.size();
            }
        }
        state.drop(spaces.getLast());
        return Cursor.END;
    }

    private static Cursor at(byte phase, byte[] next) {
        return Cursor.at(
                ByteBuffer.allocate(1 + next.length).put(phase).put(next).array());
    }

    private static void write(ByteWriter out, Object[] row) {
        out.writeByte(row == null ? 0 : 1);
        if (row != null) {
            RowCodec.writeRow(out, row);
        }
    }

    private static Object[] read(ByteReader in) {
        return in.readByte() == 0 ? null : RowCodec.readRow(in);
    }

    private StateReader snapshot() {
        List<Integer> origins = table.spaces().all();
        return new StateReader() {
            @Override
            public byte[] get(int space, byte[] key) {
                return state.get(spaces.get(origins.indexOf(space)), key);
            }

            @Override
            public byte[][] getAll(int space, List<byte[]> keys) {
                return state.getAll(spaces.get(origins.indexOf(space)), keys);
            }

            @Override
            public Entries scan(int space, byte[] prefix, byte[] from) {
                return state.scan(spaces.get(origins.indexOf(space)), prefix, from);
            }
        };
    }
}
