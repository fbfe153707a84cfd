package dev.shunt.pgwire;

import dev.shunt.algebra.Field;
import dev.shunt.database.Database;
import dev.shunt.pgwire.format.Formats;
import dev.shunt.pgwire.format.WireType;
import dev.shunt.pgwire.format.WireValues;
import dev.shunt.pgwire.message.Backend;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.session.FetchedRows;
import dev.shunt.session.Result;
import dev.shunt.session.ResultChangedException;
import dev.shunt.session.RetriedRead;
import dev.shunt.session.Session;
import dev.shunt.session.StreamedRows;
import dev.shunt.sql.LocatedException;
import dev.shunt.subscription.SharedRows;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import dev.shunt.value.Zone;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** The messages that carry results and errors. */
final class Replies {
    /** Drivers prepare a statement again by themselves if its error names this routine of PostgreSQL's. */
    private static final String REVALIDATION_ROUTINE = "RevalidateCachedQuery";

    private final Backend backend;
    private String slowReported = "";

    Replies(Backend backend) {
        this.backend = backend;
    }

    void welcome(Session session, OpenConnections.CancelKey key) {
        changedSettings(session);
        backend.begin('K').int32(key.process()).int32(key.secret()).end();
        ready(session);
    }

    void ready(Session session) {
        session.ready();
        changedSettings(session);
        char status = switch (session.status()) {
            case IDLE -> 'I';
            case IN_TRANSACTION -> 'T';
            case FAILED -> 'E';
        };
        backend.begin('Z').letter(status).end();
        backend.flush();
    }

    void rowDescription(List<Field> fields, Formats formats) {
        formats.requireFor(fields.size());
        backend.begin('T').int16(fields.size());
        for (int i = 0; i < fields.size(); i++) {
            Field field = fields.get(i);
            WireType type = WireType.of(field.type());
            // The zeros say that the column belongs to no table that a driver could look up.
            backend.string(field.name()).int32(0).int16(0);
            backend.int32(type.oid()).int16(type.size()).int32(WireType.modifierOf(field.type()));
            backend.int16(formats.isBinary(i) ? 1 : 0);
        }
        backend.end();
    }

    /** Sends all of a result but its end, closes it, and gives what sends that. */
    Runnable content(Result result, Formats formats, Zone zone) {
        return switch (result) {
            case Result.Empty _ -> () -> backend.begin('I').end();
            case Result.Done(String tag) -> completion(tag);
            case Result.Written written -> () -> backend.later('C', written.tag());
            case Result.Rows rows -> {
                try (RowCursor _ = rows.rows()) {
                    yield completion(rows.tag().apply(dataRows(rows, formats, zone, Long.MAX_VALUE)));
                }
            }
            case Result.CopyOut copy -> completion("COPY " + copyOut(copy, zone));
        };
    }

    Runnable completion(String tag) {
        return () -> backend.begin('C').string(tag).end();
    }

    /** Gives the number sent. */
    long dataRows(Result.Rows result, Formats formats, Zone zone, long limit) {
        try {
            return result.committed()
                    ? Supervision.exempt(() -> sendRows(result, formats, zone, limit))
                    : sendRows(result, formats, zone, limit);
        } catch (RuntimeException failure) {
            FetchedRows.failed(result.rows());
            throw failure;
        }
    }

    private long sendRows(Result.Rows result, Formats formats, Zone zone, long limit) {
        formats.requireFor(result.fields().size());
        List<WireType> types =
                result.fields().stream().map(field -> WireType.of(field.type())).toList();
        if (limit == Long.MAX_VALUE) {
            RetriedRead.expectToDrain(result.rows());
        }
        return send(result.rows(), limit, List.of(formats, zone), (row, to) -> dataRow(row, types, formats, zone, to));
    }

    /** @param form all that the writer's bytes depend on, besides the rows and their columns */
    private long send(RowCursor rows, long limit, Object form, BiConsumer<Object[], Backend> writer) {
        long count = 0;
        while (count < limit && !(count > 0 && limit < Long.MAX_VALUE && StreamedRows.isPaused(rows))) {
            Optional<SharedRows> shared = StreamedRows.nextShared(rows, limit - count);
            if (shared.isPresent()) {
                try (SharedRows page = shared.get()) {
                    backend.send(page.encodedAs(
                            form, all -> Backend.encode(to -> all.forEach(row -> writer.accept(row, to)))));
                    count += page.rows().size();
                }
                continue;
            }
            Object[] row = rows.next();
            if (row == null) {
                break;
            }
            if (!StreamedRows.reserveTheirOwn(rows)) {
                MemoryAllowance.reserveToSend(row);
            }
            writer.accept(row, backend);
            count++;
        }
        return count;
    }

    void copyResponse(char type, int columnCount, boolean binary) {
        // The format of the whole, and then that of each column.
        int format = binary ? 1 : 0;
        backend.begin(type).letter((char) format).int16(columnCount);
        for (int column = 0; column < columnCount; column++) {
            backend.int16(format);
        }
        backend.end();
    }

    void warning(SqlState state, String message) {
        report('N', "WARNING", state, message).letter('\0').end();
    }

    void error(SqlException error) {
        backend.closeGaps();
        report('E', "ERROR", error.state(), error.getMessage());
        if (error instanceof LocatedException located) {
            backend.letter('P').string(Integer.toString(located.position()));
        } else if (error instanceof ResultChangedException) {
            backend.letter('R').string(REVALIDATION_ROUTINE);
        }
        backend.letter('\0').end();
        backend.flush();
    }

    void fatal(SqlState state, String message) {
        backend.closeGaps();
        report('E', "FATAL", state, message).letter('\0').end();
        backend.flush();
    }

    private void changedSettings(Session session) {
        session.settings().reportChanges(this::parameter);
        String slow = session.nodeSlowIn().orElse("");
        if (!slow.equals(slowReported)) {
            slowReported = slow;
            parameter(Database.SLOW_PARAMETER, slow);
        }
    }

    private void parameter(String name, String value) {
        backend.begin('S').string(name).string(value).end();
    }

    private Backend report(char type, String severity, SqlState state, String message) {
        backend.begin(type).letter('S').string(severity).letter('V').string(severity);
        return backend.letter('C').string(state.code()).letter('M').string(String.valueOf(message));
    }

    private static void dataRow(Object[] row, List<WireType> types, Formats formats, Zone zone, Backend backend) {
        backend.begin('D').int16(types.size());
        for (int i = 0; i < types.size(); i++) {
            if (row[i] == null) {
                backend.int32(-1);
            } else {
                byte[] value = formats.isBinary(i)
                        ? WireValues.toBinary(row[i], types.get(i))
                        : WireValues.toText(row[i], zone);
                backend.int32(value.length).bytes(value);
            }
        }
        backend.end();
    }

    private long copyOut(Result.CopyOut copy, Zone zone) {
        long count;
        try (RowCursor rows = copy.rows()) {
            copyResponse('H', copy.formatter().columnCount(), false);
            copy.formatter().header().ifPresent(line -> copyLine(line, backend));
            count = send(
                    rows,
                    Long.MAX_VALUE,
                    List.of(copy.formatter().format(), zone),
                    (row, to) -> copyLine(copy.formatter().line(row), to));
        }
        backend.begin('c').end();
        return count;
    }

    private static void copyLine(byte[] line, Backend backend) {
        backend.begin('d').bytes(line).end();
    }
}
