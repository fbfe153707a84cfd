package dev.shunt.pgwire;

import dev.shunt.algebra.Field;
import dev.shunt.pgwire.format.Formats;
import dev.shunt.session.Arguments;
import dev.shunt.session.Prepared;
import dev.shunt.session.Result;
import dev.shunt.session.Session;
import dev.shunt.session.StreamedRows;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Optional;

/** A statement with its parameters, whose rows may be fetched in several parts. */
final class Portal implements AutoCloseable {
    private final Session session;
    private final String name;
    private final Prepared statement;
    private final Arguments arguments;
    private final Formats formats;
    private final long parameterBytes;

    private final Runnable closer;

    /** Null until the statement has been run. */
    private Result result;

    /** Whether it has failed, or has run a statement that gives no rows. */
    private boolean spent;

    private Portal(
            Session session,
            String name,
            Prepared statement,
            Arguments arguments,
            Formats formats,
            long parameterBytes,
            Runnable whenClosed) {
        this.parameterBytes = parameterBytes;
        this.session = session;
        this.name = name;
        this.statement = statement;
        this.arguments = arguments;
        this.formats = formats;
        this.closer = session.openPortal(statement, () -> {
            whenClosed.run();
            if (isCursor()) {
                session.cursors().forget(name);
            }
            closeRows();
        });
    }

    /** As in PostgreSQL a query starts here, so that its rows are those of this moment. Anything else waits for Execute. */
    static Portal bind(
            Session session,
            String name,
            Prepared statement,
            Arguments arguments,
            Formats formats,
            long parameterBytes,
            Runnable whenClosed) {
        var portal = new Portal(session, name, statement, arguments, formats, parameterBytes, whenClosed);
        if (statement.isQuery()) {
            try {
                portal.result = session.execute(statement, arguments, false);
            } finally {
                if (portal.result == null) {
                    portal.close();
                }
            }
        }
        if (portal.isCursor() && portal.result instanceof Result.Rows rows) {
            session.cursors().addPortal(name, rows.fields(), portal.new RowsLeft());
        }
        return portal;
    }

    private boolean isCursor() {
        return statement.isQuery() && !name.isEmpty();
    }

    /** What FETCH and MOVE read. */
    private final class RowsLeft implements RowCursor {
        @Override
        public Object[] next() {
            spend();
            Object[] row = ((Result.Rows) result).rows().next();
            spent = false;
            return row;
        }

        @Override
        public void close() {
            Portal.this.close();
        }
    }

    private void spend() {
        if (spent) {
            throw new SqlException(
                    SqlState.NOT_IN_PREREQUISITE_STATE, "the portal has failed or finished, and cannot be run");
        }
        spent = true;
    }

    /** Writes are counted by {@link KeptWrites}. */
    long keptBytes() {
        return statement.isWrite() ? 0 : statement.keptBytes() + parameterBytes;
    }

    Formats formats() {
        return formats;
    }

    Optional<List<Field>> describe() {
        if (result instanceof Result.Rows rows) {
            session.resume(statement, true);
            return Optional.of(rows.fields());
        }
        return session.describe(statement);
    }

    /** A limit of zero is none. Gives false if the limit was reached, so that more rows may follow. */
    boolean execute(int rowLimit, boolean endsBatch, Replies replies) {
        session.resume(statement, result != null);
        if (isCursor()) {
            session.cursors().finishLastFetch(name);
        }
        spend();
        if (result == null) {
            result = session.execute(statement, arguments, endsBatch);
        }
        Runnable completion;
        if (result instanceof Result.Rows rows) {
            long count = replies.dataRows(
                    rows, formats, session.settings().timeZone(), rowLimit > 0 ? rowLimit : Long.MAX_VALUE);
            spent = false;
            if (rowLimit > 0 && (count == rowLimit || StreamedRows.isPaused(rows.rows()))) {
                return false;
            }
            closeRows();
            completion = replies.completion(rows.tag().apply(count));
            result = rows.exhausted();
        } else {
            completion = replies.content(result, formats, session.settings().timeZone());
            spent = !(result instanceof Result.Empty);
        }
        if (endsBatch) {
            session.endBatch();
        }
        completion.run();
        return true;
    }

    @Override
    public void close() {
        closer.run();
    }

    private void closeRows() {
        if (result instanceof Result.Rows rows) {
            rows.rows().close();
        }
    }
}
