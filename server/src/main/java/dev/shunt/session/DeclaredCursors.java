package dev.shunt.session;

import dev.shunt.algebra.Field;
import dev.shunt.session.syntax.Command;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The cursors of one transaction, by name: those of DECLARE, and the named portals of queries. */
public final class DeclaredCursors {
    private static final int MAX_CURSORS = 100;

    private final Map<String, Result.Rows> open = new HashMap<>();
    private final Map<String, Long> bytesByName = new HashMap<>();
    private final Map<String, FetchedRows> lastFetches = new HashMap<>();
    private final Set<String> failed = new HashSet<>();

    void declare(String name, long bytes, Supplier<Result.Rows> query) {
        requireUnused(name);
        if (bytesByName.size() >= MAX_CURSORS) {
            throw new SqlException(SqlState.LIMIT_EXCEEDED, "a transaction may keep " + MAX_CURSORS + " cursors open");
        }
        open.put(name, query.get());
        bytesByName.put(name, bytes);
    }

    public void requireUnused(String name) {
        if (open.containsKey(name)) {
            throw new SqlException(SqlState.DUPLICATE_PORTAL, "cursor \"" + name + "\" already exists");
        }
    }

    /** Lets FETCH, MOVE and CLOSE reach a portal's rows. Closing those must close the portal. */
    public void addPortal(String name, List<Field> fields, RowCursor rows) {
        open.put(name, new Result.Rows(fields, rows, count -> "SELECT " + count));
    }

    /** For Execute, which goes on after the rows of the last FETCH. The cursor stays open. */
    public Result.Rows rowsOf(String name) {
        Result.Rows cursor = get(name);
        if (failed.contains(name)) {
            throw new SqlException(SqlState.UNDEFINED_PORTAL, "cursor \"" + name + "\" has been closed by an error");
        }
        finishLastFetch(name);
        return cursor;
    }

    long keptBytes() {
        long total = 0;
        for (long bytes : bytesByName.values()) {
            total += bytes;
        }
        return total;
    }

    public Optional<List<Field>> fieldsOf(String name) {
        return Optional.ofNullable(open.get(name)).map(Result.Rows::fields);
    }

    Result fetch(Command.Fetch fetch) {
        Result.Rows cursor = rowsOf(fetch.cursor());
        var rows = new FetchedRows(cursor.rows(), fetch.count(), () -> {
            if (cursor.equals(open.get(fetch.cursor()))) {
                fail(fetch.cursor());
            }
        });
        lastFetches.put(fetch.cursor(), rows);
        return fetch.discards()
                ? new Result.Done("MOVE " + move(fetch.cursor(), rows::skipRest))
                : new Result.Rows(cursor.fields(), rows, count -> "FETCH " + count);
    }

    public void finishLastFetch(String name) {
        var _ = move(name, () -> {
            Optional.ofNullable(lastFetches.remove(name)).ifPresent(FetchedRows::detach);
            return 0;
        });
    }

    /** Runs what takes rows from the cursor, and gives their number. */
    public long move(String name, LongSupplier reader) {
        try {
            return reader.getAsLong();
        } catch (RuntimeException failure) {
            fail(name);
            throw failure;
        }
    }

    /** A savepoint may let the transaction go on, but this cursor has lost its place. */
    private void fail(String name) {
        if (open.containsKey(name) && failed.add(name)) {
            lastFetches.remove(name);
            get(name).rows().close();
        }
    }

    public void close(String name) {
        if (!failed.contains(name)) {
            get(name).rows().close();
        }
        forget(name);
    }

    /** For a portal that has closed by itself. */
    public void forget(String name) {
        open.remove(name);
        failed.remove(name);
        bytesByName.remove(name);
        lastFetches.remove(name);
    }

    void closeAll() {
        List.copyOf(open.keySet()).forEach(this::close);
    }

    /** Gives what closes those that are declared from now on. */
    Runnable mark() {
        List<Result.Rows> earlier = List.copyOf(open.values());
        return () -> List.copyOf(open.keySet()).stream()
                .filter(name -> !earlier.contains(open.get(name)))
                .forEach(this::close);
    }

    private Result.Rows get(String name) {
        Result.Rows cursor = open.get(name);
        if (cursor == null) {
            throw new SqlException(SqlState.UNDEFINED_PORTAL, "cursor \"" + name + "\" does not exist");
        }
        return cursor;
    }
}
