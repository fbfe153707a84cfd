package dev.shunt.sources.compare;

import dev.shunt.admin.SourceSpec;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Lists the events of MySQL's binary log, without their rows. */
public final class Binlog implements AutoCloseable {
    private static final int PAGE_EVENTS = 1_000;
    private static final int LONGEST_INFO = 4_000;
    /** The file is gone, or no event begins at the offset. */
    private static final int NO_SUCH_PLACE = 1220;

    /** One of a compressed transaction takes no room of its own, so it begins where it ends. */
    public record Event(BinlogPlace place, String type, long endOffset, String info) {}

    /** @param isLast whether it reaches the end of the log */
    public record Page(List<Event> events, BinlogPlace next, boolean isLast) {}

    private final SourceSpec.Login login;
    private final MySqlOrigin server;

    public Binlog(SourceSpec.Login login) {
        this.login = login;
        server = new MySqlOrigin(login);
    }

    /** Places in the logs of two servers cannot be compared. */
    public String server() {
        return end().server();
    }

    /** The caller closes it. */
    public RowImages rowImages() {
        return new RowImages(login, server);
    }

    /** For other queries of the same thread. */
    OriginServer connection() {
        return server;
    }

    private LogEnd.InBinlog end() {
        return endOfLog().binlog().orElseThrow();
    }

    public LogEnd endOfLog() {
        try {
            return server.endOfLog();
        } catch (SQLException e) {
            throw OriginServer.haltFor(login, e);
        }
    }

    /** The UUID of the server's Group Replication, if it has that. */
    public Optional<String> group() {
        try {
            return server.query("SHOW GLOBAL VARIABLES LIKE 'group_replication_group_name'").stream()
                    .flatMap(setting -> Stream.ofNullable(setting[1]))
                    .filter(name -> !name.isEmpty())
                    .findFirst();
        } catch (SQLException e) {
            throw OriginServer.haltFor(login, e);
        }
    }

    /** Empty if this server's log has no such place. */
    public Optional<Page> read(BinlogPlace from) {
        BinlogPlace end = end().place();
        if (!from.isBefore(end)) {
            return Optional.of(new Page(List.of(), from, true)).filter(_ -> from.equals(end));
        }
        try {
            return Optional.of(read(from, end, PAGE_EVENTS))
                    .filter(page -> page.events.isEmpty()
                            || page.events.getFirst().place.equals(from));
        } catch (SQLException e) {
            if (e.getErrorCode() == NO_SUCH_PLACE) {
                return Optional.empty();
            }
            throw OriginServer.haltFor(login, e);
        }
    }

    private Page read(BinlogPlace from, BinlogPlace end, int limit) throws SQLException {
        var events = new ArrayList<Event>();
        server.query(
                "SHOW BINLOG EVENTS IN ? FROM " + from.offset() + " LIMIT " + limit,
                List.of(from.file()),
                row -> events.add(new Event(
                        new BinlogPlace(from.file(), Long.parseLong(row[1])),
                        row[2],
                        Long.parseLong(row[4]),
                        row[5] == null ? "" : row[5].substring(0, Math.min(row[5].length(), LONGEST_INFO)))));
        if (events.size() == limit) {
            // No page can begin within a compressed transaction.
            int last = limit - 1;
            while (last > 0 && isCompressed(events.get(last), events.get(last - 1))) {
                last--;
            }
            return last == 0
                    ? read(from, end, 2 * limit)
                    : new Page(events.subList(0, last), events.get(last).place, false);
        } else if (!from.file().equals(end.file())) {
            return new Page(events, from.startOfNextFile(), false);
        }
        return new Page(
                events, events.isEmpty() ? from : new BinlogPlace(from.file(), events.getLast().endOffset), true);
    }

    private static boolean isCompressed(Event event, Event before) {
        return event.endOffset > 0 && event.endOffset == before.endOffset;
    }

    @Override
    public void close() {
        server.close();
    }
}
