package dev.shunt.session.write;

import dev.shunt.algebra.Field;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.session.transaction.RowCount;
import dev.shunt.session.transaction.Transaction;
import dev.shunt.sql.BoundStatement;
import dev.shunt.value.RowCodec;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The rows that one statement has written: their number, and what RETURNING makes of them. */
public final class Affected {
    private static final int ROW_OVERHEAD_BYTES = 24;

    private final Transaction transaction;
    private final String verb;
    private final Optional<BoundStatement.Returning> returning;
    private final RowExpressions returned;
    private final List<byte[]> encodedRows = new ArrayList<>();
    private final RowCount count = new RowCount();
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
        count.add();
        if (returning.isPresent()) {
            Object[] values = returned.apply(row);
            widestBytes = Math.max(widestBytes, MemoryAllowance.sizeOf(values));
            byte[] encoded = RowCodec.encode(values);
            transaction.charge(encoded.length + ROW_OVERHEAD_BYTES);
            encodedRows.add(encoded);
        }
    }

    /** For rows that are not at hand, in a statement that returns none. */
    RowCount count() {
        return count;
    }

    /** Takes the room in which the returned rows can be sent, one after another. */
    public void reserveToSend() {
        MemoryAllowance.reserveToSend(widestBytes);
    }

    /** Empty while the rows have not been counted. */
    public Optional<String> tag() {
        OptionalLong rows = count.rows();
        return rows.isPresent() ? Optional.of(tag(rows.getAsLong())) : Optional.empty();
    }

    /** For a part of the rows that it returns. */
    public String tag(long rows) {
        return verb + " " + rows;
    }

    /** Empty without RETURNING. */
    public Optional<List<Field>> fields() {
        return returning.map(BoundStatement.Returning::fields);
    }

    public Iterator<Object[]> returnedRows() {
        return encodedRows.stream().map(RowCodec::decode).iterator();
    }
}
