package dev.shunt.session.write;

import dev.shunt.algebra.Field;
import dev.shunt.database.Load;
import dev.shunt.dataflow.RowChange;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.session.transaction.Transaction;
import dev.shunt.sql.BoundStatement;
import dev.shunt.value.RowCodec;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The rows that one statement has written: their number, and what RETURNING makes of them. */
public final class Affected {
    private static final int ROW_OVERHEAD_BYTES = 24;

    private final Transaction transaction;
    private final String verb;
    private final Optional<BoundStatement.Returning> returning;
    private final RowExpressions returned;
    private final List<byte[]> encodedRows = new ArrayList<>();
    /** For a DELETE, that of each returned row. */
    private final List<RowChange> deletions = new ArrayList<>();

    private boolean readAndDeleted;
    private long count;
    private long widestBytes;

    /** {@code verb} is the command tag without its count. */
    Affected(
            Transaction transaction,
            String verb,
            Optional<BoundStatement.Returning> returning,
            List<Object> parameters) {
        this.transaction = transaction;
        this.verb = verb;
        this.returning = returning;
        this.returned = new RowExpressions(
                returning.map(BoundStatement.Returning::columns).orElse(List.of()), parameters);
    }

    void add(Object[] row) {
        count++;
        if (returning.isPresent()) {
            Object[] values = returned.apply(row);
            widestBytes = Math.max(widestBytes, MemoryAllowance.sizeOf(values));
            byte[] encoded = RowCodec.encode(values);
            transaction.charge(encoded.length + ROW_OVERHEAD_BYTES);
            encodedRows.add(encoded);
        }
    }

    void addDeleted(Object[] row, RowChange deletion) {
        add(row);
        readAndDeleted = true;
        if (returning.isPresent()) {
            transaction.charge(deletion.key().length + 2L * ROW_OVERHEAD_BYTES);
            deletions.add(deletion);
        }
    }

    /** After the commit of a statement on its own, forgets the rows that another deleted first. */
    public void leaveOutOvertaken() {
        if (readAndDeleted) {
            Load.Overtaken overtaken = transaction.lastOvertaken();
            count -= overtaken.rows();
            List<byte[]> kept = IntStream.range(0, deletions.size())
                    .filter(i -> !overtaken.includes().test(deletions.get(i)))
                    .mapToObj(encodedRows::get)
                    .toList();
            encodedRows.clear();
            encodedRows.addAll(kept);
        }
    }

    /** For rows that are not at hand, in a statement that returns none. */
    void count(long rows) {
        count += rows;
    }

    /** Takes the room in which the returned rows can be sent, one after another. */
    public void reserveToSend() {
        MemoryAllowance.reserveToSend(widestBytes);
    }

    public String tag() {
        return verb + " " + count;
    }

    /** Empty without RETURNING. */
    public Optional<List<Field>> fields() {
        return returning.map(BoundStatement.Returning::fields);
    }

    public Iterator<Object[]> returnedRows() {
        return encodedRows.stream().map(RowCodec::decode).iterator();
    }
}
