package dev.shunt.pgwire;

import dev.shunt.algebra.Field;
import dev.shunt.pgwire.format.Formats;
import dev.shunt.session.Prepared;
import dev.shunt.session.Result;
import dev.shunt.session.Session;
import java.util.List;
import java.util.Optional;

/** A statement with its parameters, whose rows may be fetched in several parts. */
final class Portal implements AutoCloseable {
    private final Session session;
    private final Prepared statement;
    private final List<Object> parameters;
    private final Formats formats;
    private final long parameterBytes;

    /** Null until the statement has been run. */
    private Result result;

    Portal(Session session, Prepared statement, List<Object> parameters, Formats formats, long parameterBytes) {
        this.parameterBytes = parameterBytes;
        this.session = session;
        this.statement = statement;
        this.parameters = parameters;
        this.formats = formats;
    }

    long keptBytes() {
        return statement.keptBytes() + parameterBytes;
    }

    Formats formats() {
        return formats;
    }

    /** A query is started, so that a migration cannot come between its description and its rows. */
    Optional<List<Field>> describe() {
        if (statement.isQuery()) {
            start(false);
        }
        return result instanceof Result.Rows rows ? Optional.of(rows.fields()) : session.describe(statement);
    }

    /** A limit of zero is none. Gives false if the limit was reached, so that more rows may follow. */
    boolean execute(int rowLimit, boolean endsBatch, Replies replies) {
        start(endsBatch);
        Optional<String> tag;
        if (result instanceof Result.Rows rows) {
            long count = replies.dataRows(
                    rows, formats, session.settings().timeZone(), rowLimit > 0 ? rowLimit : Long.MAX_VALUE);
            if (rowLimit > 0 && count == rowLimit) {
                return false;
            }
            close();
            tag = Optional.of(rows.tag().apply(count));
            result = new Result.Done(rows.tag().apply(0));
        } else {
            tag = replies.content(result, formats, session.settings().timeZone());
        }
        if (endsBatch) {
            session.endBatch();
        }
        replies.complete(tag);
        return true;
    }

    @Override
    public void close() {
        if (result instanceof Result.Rows rows) {
            rows.rows().close();
        }
    }

    private void start(boolean endsBatch) {
        if (result == null) {
            result = session.execute(statement, parameters, endsBatch);
        } else {
            session.resume();
        }
    }
}
