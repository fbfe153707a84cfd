package dev.shunt.session;

import dev.shunt.query.operator.Cursors;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.value.RowCursor;
import java.util.List;

/** The rows of one FETCH. They are its own even if the client takes them in parts, or not all of them. */
public final class FetchedRows implements RowCursor {
    private final Runnable onFailure;
    private RowCursor rest;
    private boolean closed;

    /** Closing these rows leaves the cursor open. */
    FetchedRows(RowCursor cursor, long count, Runnable onFailure) {
        this.onFailure = onFailure;
        rest = cursor instanceof StreamedRows stream
                ? stream.fetch(count)
                : Cursors.slice(Cursors.of(cursor::next, List.of()), 0, count);
    }

    /** Says that the client got an error in place of some of these rows, which need not be a FETCH's. */
    public static void failed(RowCursor rows) {
        if (rows instanceof FetchedRows fetched) {
            fetched.onFailure.run();
        }
    }

    /** Moves the cursor past them, and holds those that may still be asked for. */
    void detach() {
        if (closed) {
            skipRest();
        } else {
            rest = Cursors.held(rest, MemoryAllowance.OF_PROCESS);
        }
    }

    RowCursor rest() {
        return rest;
    }

    /** Gives their number. */
    long skipRest() {
        long count = 0;
        while (rest.next() != null) {
            count++;
        }
        return count;
    }

    @Override
    public Object[] next() {
        return rest.next();
    }

    @Override
    public void close() {
        closed = true;
        rest.close();
    }
}
