package dev.shunt.sources.postgres;

import dev.shunt.dataflow.RowChange;
import dev.shunt.sources.sink.InheritedRows;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.Target;
import dev.shunt.sources.sink.Unreadable;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Turns the server's messages into changes of rows. */
final class Changes {
    /** {@code lacking} are the server's columns, if it has dropped or renamed a followed one since the copy. */
    private record Table(
            Origin origin,
            Target target,
            long copiedAt,
            RowLayout layout,
            Optional<List<String>> lacking,
            boolean hasSameKey) {}

    private interface Action {
        void applyTo(Table table) throws SQLException;
    }

    private final Sink sink;
    private final RejectedRows rejected;
    private final Position start;
    private final List<Origin> origins;
    private final Map<Long, Table> tables = new HashMap<>();
    /** By table, the columns of a description that no followed change has used yet. */
    private final Map<Long, List<String>> unusedLayouts = new HashMap<>();

    /** By table, the followed ones that are its partitions. */
    private final Map<Long, List<Target>> descendants = new HashMap<>();

    private final GapWatch gaps;
    private final TableFills fills;
    private final ResumeCheck resume;
    private final long holdUntil;
    private Optional<PgOutputMessage.Begin> last;
    private PgOutputMessage.Begin current;
    /** The last that has come since a change. */
    private Optional<PgOutputMessage.Relation> described = Optional.empty();

    private int changeNumber;
    private boolean inTransaction;
    private boolean isApplying = true;
    private long appliedUpTo;

    /**
     * @param confirmed where the stream begins, which may be before the position
     * @param holdUntil all that comes before this place joins the sink's open transaction
     */
    Changes(
            Sink sink,
            RejectedRows rejected,
            Position position,
            List<Origin> origins,
            GapWatch gaps,
            TableFills fills,
            long confirmed,
            long holdUntil) {
        this.gaps = gaps;
        this.fills = fills;
        this.holdUntil = holdUntil;
        resume = new ResumeCheck(position, confirmed);
        last = position.last();
        this.sink = sink;
        this.rejected = rejected;
        this.origins = origins;
        start = position;
        appliedUpTo = position.lsn();
        for (Origin origin : origins) {
            for (long table :
                    position.copyOf(origin.target()).coverage().lineage().keySet()) {
                if (table != origin.oid()) {
                    descendants.computeIfAbsent(table, _ -> new ArrayList<>()).add(origin.target());
                }
            }
        }
    }

    boolean inTransaction() {
        return inTransaction;
    }

    /** That of the transaction which has begun last. */
    long commitLsn() {
        return current.commitLsn();
    }

    /** From now on only the {@link GapWatch} hears of what comes, though {@link #appliedUpTo} moves on. */
    void applyNoMore() {
        isApplying = false;
    }

    /** False until the stream has been checked, and has caught up with any copy that is waiting for it. */
    boolean mayCommit() {
        return resume.hasPassed() && appliedUpTo >= holdUntil;
    }

    /** The place of a copy that is waiting for the stream, or else 0. */
    long holdUntil() {
        return holdUntil;
    }

    /** The last transaction before {@link #appliedUpTo}. */
    Optional<PgOutputMessage.Begin> last() {
        return last;
    }

    /** The sink has every transaction that committed before this. */
    long appliedUpTo() {
        return appliedUpTo;
    }

    /** Between transactions, the server has sent all that committed before any place that it names. */
    void heardOf(long lsn) {
        if (!inTransaction) {
            resume.reached(lsn);
            appliedUpTo = Math.max(appliedUpTo, lsn);
            if (mayCommit()) {
                sink.endTransaction();
            }
        }
    }

    void apply(PgOutputMessage message) throws SQLException {
        switch (message) {
            case PgOutputMessage.Begin begin -> {
                resume.saw(begin);
                current = begin;
                changeNumber = 0;
                inTransaction = true;
            }
            case PgOutputMessage.Commit(long endLsn) -> {
                last = current.commitLsn() >= start.lsn() ? Optional.of(current) : last;
                inTransaction = false;
                heardOf(endLsn);
            }
            case PgOutputMessage.Relation relation -> {
                described = Optional.of(relation);
                origins.stream()
                        .filter(origin -> origin.oid() == relation.oid())
                        .forEach(origin -> {
                            tables.put(relation.oid(), match(origin, relation));
                            unusedLayouts.put(relation.oid(), relation.columns());
                        });
            }
            case PgOutputMessage.Insert(long oid, Tuple row) -> change(oid, "insert", row, table -> insert(table, row));
            case PgOutputMessage.Update update -> {
                update.old().ifPresent(old -> noteChange(update.oid(), old));
                change(update.oid(), "update", update.row(), table -> update(table, update));
            }
            case PgOutputMessage.Delete(long oid, Tuple old) ->
                change(oid, "delete", old, table -> sink.add(table.target.delete(table.layout.key(old))));
            case PgOutputMessage.Truncate(List<Long> oids) -> {
                described = Optional.empty();
                oids.forEach(this::requireNoAncestor);
                oids.forEach(oid -> inheritedRows(oid).ifPresent(InheritedRows::noteTruncation));
                oids.forEach(oid -> followed(oid).ifPresent(table -> {
                    if (isApplying) {
                        sink.truncate(table.target);
                        rejected.clear(table.target);
                        fills.of(oid).ifPresent(TableFill::noteTruncation);
                    }
                    gaps.truncated(oid, current.transaction());
                }));
            }
            case PgOutputMessage.TooLarge(long oid, int bytes) -> {
                if (isApplying) {
                    throw MessageLimit.exceeded(bytes, sink.maxRecordBytes());
                }
                change(oid, "change", new Tuple(new String[0], new BitSet()), _ -> {});
            }
            case PgOutputMessage.Aside _ -> {}
        }
    }

    private Table match(Origin origin, PgOutputMessage.Relation relation) {
        Target target = origin.target();
        List<String> sent = relation.columns();
        return new Table(
                origin,
                target,
                start.copyOf(target).lsn().orElseThrow(),
                new RowLayout(origin, sent),
                Optional.of(sent).filter(_ -> !sent.containsAll(origin.columns())),
                hasKeyOf(origin, relation));
    }

    private static boolean hasKeyOf(Origin origin, PgOutputMessage.Relation relation) {
        return relation.key().isEmpty() || relation.key().containsAll(origin.key());
    }

    private Optional<Table> followed(long oid) {
        return Optional.ofNullable(tables.get(oid))
                .filter(table -> current.commitLsn() >= Math.max(start.lsn(), table.copiedAt));
    }

    /** They hear also of the changes that a new copy holds, which explain why it differs from them. */
    private Optional<InheritedRows> inheritedRows(long oid) {
        return Optional.ofNullable(tables.get(oid))
                .filter(_ -> current.commitLsn() >= start.lsn())
                .flatMap(table -> sink.inheritedRows(table.target));
    }

    private void noteChange(long oid, Tuple row) {
        fills.of(oid).ifPresent(fill -> followed(oid).ifPresent(table -> fill.noteChange(() -> table.layout.key(row))));
        if (sink.record().inheritance().isPresent()) {
            inheritedRows(oid)
                    .ifPresent(
                            rows -> rows.noteChange(() -> tables.get(oid).layout.key(row)));
        }
    }

    /** An ancestor that was in the publication for a while leaves no trace in the catalog. */
    private void requireNoAncestor(long oid) {
        for (Target target : descendants.getOrDefault(oid, List.of())) {
            if (isApplying
                    && current.commitLsn()
                            >= Math.max(start.lsn(), start.copyOf(target).lsn().orElseThrow())) {
                throw new CopyNeeded(
                        target, "the server has sent its changes as those of a table that it is a part of");
            }
        }
    }

    private void change(long oid, String operation, Tuple tuple, Action action) throws SQLException {
        requireNoAncestor(oid);
        noteChange(oid, tuple);
        changeNumber++;
        Optional<PgOutputMessage.Relation> partition = described.filter(relation -> relation.oid() != oid);
        described = Optional.empty();
        if (followed(oid).orElse(null) instanceof Table table) {
            if (isApplying) {
                table.lacking
                        .filter(sent -> fills.of(oid)
                                .filter(fill -> fill.excuses(sent, current.commitLsn()))
                                .isEmpty())
                        .ifPresent(table.origin::requireColumnsAmong);
            }
            if (isApplying
                    && (!table.hasSameKey || (partition.isPresent() && !hasKeyOf(table.origin, partition.get())))) {
                throw new CopyNeeded(table.target, "the server has named its rows by another key");
            }
            Optional.ofNullable(unusedLayouts.remove(oid)).ifPresent(columns -> gaps.described(oid, columns));
            partition.ifPresent(relation -> gaps.written(oid, relation.oid(), current.transaction()));
            if (!isApplying) {
                return;
            }
            try {
                action.applyTo(table);
            } catch (Unreadable why) {
                String place = "%s, change %d of transaction %s"
                        .formatted(table.target.name(), changeNumber, Server.show(current.commitLsn()));
                sink.reject(table.target, place, table.layout.describe(operation, tuple), why);
            }
        }
    }

    /** The server sends an update that brings a row into the publication's filter as an insert. */
    private void insert(Table table, Tuple row) {
        if (table.layout.isPartial(row)) {
            throw new CopyNeeded(table.target, "a row has entered the publication without its large values");
        }
        try {
            add(table, table.target.upsert(table.layout.row(row)));
        } catch (Unreadable why) {
            rejected.add(table.target, () -> table.layout.key(row), table.layout.blame(row, new BitSet()));
            throw why;
        }
    }

    private void update(Table table, PgOutputMessage.Update update) throws SQLException {
        Tuple row = update.old().map(update.row()::completedFrom).orElse(update.row());
        Object[] oldKey;
        RowChange departure;
        try {
            oldKey = table.layout.key(update.old().orElse(row));
            departure = table.target.delete(oldKey);
        } catch (Unreadable _) {
            // No row here has that key. If the new one is readable, the row comes only now.
            var _ = table.layout.key(row);
            insert(table, row);
            return;
        }
        RowChange arrival;
        try {
            Optional<Object[]> after = rowAfter(table, oldKey, row);
            arrival = after.isPresent() ? table.target.upsert(after.get()) : table.target.delete(oldKey);
        } catch (Unreadable why) {
            BitSet blamed = table.layout.blame(row, rejected.blamedIn(table.target, departure.key()));
            if (!keepsKey(table, row, departure)) {
                // No later change names the old key, so its row would stay for good.
                add(table, departure);
            }
            sink.markStale(table.target, () -> table.layout.key(row));
            rejected.add(table.target, () -> table.layout.key(row), blamed);
            throw why;
        }
        if (!Arrays.equals(departure.key(), arrival.key())) {
            sink.add(departure);
        }
        add(table, arrival);
    }

    private static boolean keepsKey(Table table, Tuple row, RowChange departure) {
        try {
            return Arrays.equals(
                    departure.key(), table.target.delete(table.layout.key(row)).key());
        } catch (Unreadable _) {
            return false;
        }
    }

    /** Empty if the table is being filled, and can do without the row. */
    private Optional<Object[]> rowAfter(Table table, Object[] oldKey, Tuple row) throws SQLException {
        Supplier<Object[]> here = () -> {
            try {
                return before(table, oldKey, row);
            } catch (Unreadable why) {
                throw why.blaming(table.target.namesAt(
                        table.layout.leftOutOf(row).stream().boxed().toList()));
            }
        };
        Optional<TableFill> fill = fills.of(table.origin.oid())
                .filter(unfinished -> unfinished.mustLookAhead(
                        table.layout.leftOutOf(row), oldKey, !Arrays.equals(oldKey, table.layout.key(row))));
        return fill.isEmpty()
                ? Optional.of(table.layout.row(row, here))
                : fill.get().lookAhead(row, table.layout, here).map(ahead -> table.layout.row(row, () -> ahead));
    }

    private void add(Table table, RowChange change) {
        sink.add(change);
        rejected.remove(table.target, change.key());
    }

    /** The row from which an update takes the values that it leaves out. A copy is asked for only if it may mend the row. */
    private Object[] before(Table table, Object[] oldKey, Tuple row) {
        Target target = table.target;
        if (!sink.hasLostTrackOfStaleRows(target)) {
            return sink.current(target, oldKey);
        }
        BitSet blamed = rejected.blamedIn(target, target.delete(oldKey).key());
        if (blamed.intersects(table.layout.leftOutOf(row))) {
            throw Unreadable.afterRejectedChange();
        }
        Optional<Object[]> old =
                rejected.areKnownIn(target) && blamed.isEmpty() ? sink.latestRow(target, oldKey) : Optional.empty();
        return old.orElseThrow(
                () -> new CopyNeeded(target, "it has many rejects, and an update has left out a large value"));
    }
}
