package dev.shunt.sources.compare;

import com.github.luben.zstd.ZstdInputStream;
import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.event.QueryEventData;
import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.UpdateRowsEventData;
import com.github.shyiko.mysql.binlog.event.WriteRowsEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import com.github.shyiko.mysql.binlog.event.deserialization.EventDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.EventDeserializer.CompatibilityMode;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import dev.shunt.admin.SourceSpec;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds dates with a zero in the rows that a transaction has written, as MySQL's binary log has them. Unlike the table, that still has
 * a value which has been overwritten since. Transactions that follow each other closely share one connection.
 */
public final class RowImages implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RowImages.class);

    /** A dump that nobody reads would stall at the server, and keep it from purging that file. */
    private static final Duration KEPT_OPEN = Duration.ofSeconds(10);

    private static final long MOST_SKIPPED_BYTES = 4 << 20;

    /** By the library's Julian calendar. A date of the year 0 comes as less, and one without a month or a day as the least long. */
    private static final long YEAR_1_MILLIS = -62_135_769_600_000L;

    private static final int NO_SUCH_PLACE = 1236;

    // An event's header, and the numbers of the types that matter here.
    private static final int HEADER_BYTES = 19;
    private static final int TYPE_AT = 4;
    private static final int LENGTH_AT = 9;
    private static final int END_AT = 13;
    private static final int QUERY = 2;
    private static final int FORMAT = 15;
    private static final int TABLE_MAP = 19;
    private static final int HEARTBEAT = 27;
    private static final int COMPRESSED = 40;
    private static final Set<Integer> WRITES_AND_UPDATES = Set.of(23, 24, 30, 31);
    private static final Set<Integer> GTIDS = Set.of(33, 34, 42, 162);
    /** A commit and an XA PREPARE. */
    private static final Set<Integer> ENDINGS = Set.of(16, 38);

    /** @param columns the positions of those that had a zero in some row */
    public record Zeros(int columnCount, BitSet columns) {}

    private final SourceSpec.Login login;
    private final MySqlOrigin server;
    /** People number their servers from 1, or by an IPv4 address, and none of those begins with 240 or more. */
    private final int replica = ThreadLocalRandom.current().nextInt(0xF0000000, 0xFFFFFFFF);

    private Optional<BinlogDump> dump = Optional.empty();
    private EventDeserializer decoder;
    /** Where the last transaction that the dump has given begins. */
    private BinlogPlace passed;

    private long usedAt;

    RowImages(SourceSpec.Login login, MySqlOrigin server) {
        this.login = login;
        this.server = server;
    }

    /**
     * By {@code DATABASE.TABLE}, for those of the wanted tables that got any. Empty if the transaction cannot be read.
     *
     * @param start the place of its GTID
     */
    public Optional<Map<String, Zeros>> zerosIn(BinlogPlace start, Predicate<String> isWanted) {
        if (dump.isPresent() && !isJustAhead(start)) {
            close();
        }
        boolean isReused = dump.isPresent();
        try {
            var search = new Search(isWanted);
            read(start, search);
            return Optional.of(search.found);
        } catch (IOException | IndexOutOfBoundsException | IllegalArgumentException e) {
            close();
            LOG.info("cannot read the rows at {} of {}: {}", start, login.url(), e.toString());
            return isReused ? zerosIn(start, isWanted) : Optional.empty();
        } catch (SQLException e) {
            if (e.getErrorCode() == NO_SUCH_PLACE) {
                return Optional.empty();
            }
            throw OriginServer.haltFor(login, e);
        }
    }

    public void closeIfIdle() {
        if (System.nanoTime() - usedAt > KEPT_OPEN.toNanos()) {
            close();
        }
    }

    @Override
    public void close() {
        dump.ifPresent(BinlogDump::close);
        dump = Optional.empty();
    }

    private boolean isJustAhead(BinlogPlace place) {
        return place.file().equals(passed.file())
                && passed.isBefore(place)
                && place.offset() - passed.offset() < MOST_SKIPPED_BYTES;
    }

    private void read(BinlogPlace start, Search search) throws IOException, SQLException {
        if (dump.isEmpty()) {
            dump = Optional.of(new BinlogDump(server.connect(login), start, replica));
            decoder = newDecoder();
        }
        BinlogDump events = dump.orElseThrow();
        passed = start;
        skipPast(start, events);
        byte[] event;
        do {
            event = events.next();
        } while (!search.take(event, decoder));
        usedAt = System.nanoTime();
    }

    private void skipPast(BinlogPlace start, BinlogDump events) throws IOException {
        while (true) {
            byte[] event = events.next();
            if (typeOf(event) == FORMAT) {
                // It tells the decoder whether events end in a checksum.
                decode(event, decoder);
            } else if (GTIDS.contains(typeOf(event))) {
                if (numberAt(END_AT, event) - event.length == start.offset()) {
                    return;
                } else if (numberAt(END_AT, event) > start.offset()) {
                    throw new IOException("no transaction begins there");
                }
            } else if (typeOf(event) == HEARTBEAT && numberAt(END_AT, event) > start.offset()) {
                throw new IOException("no transaction begins there");
            }
        }
    }

    private static EventDeserializer newDecoder() {
        var decoder = new EventDeserializer();
        decoder.setCompatibilityMode(
                CompatibilityMode.DATE_AND_TIME_AS_LONG,
                CompatibilityMode.INVALID_DATE_AND_TIME_AS_MIN_VALUE,
                CompatibilityMode.CHAR_AND_BINARY_AS_BYTE_ARRAY);
        return decoder;
    }

    private static EventData decode(byte[] event, EventDeserializer decoder) throws IOException {
        return decoder.nextEvent(new ByteArrayInputStream(event)).getData();
    }

    private static int typeOf(byte[] event) {
        return Byte.toUnsignedInt(event[TYPE_AT]);
    }

    private static long numberAt(int offset, byte[] event) {
        return Integer.toUnsignedLong(
                ByteBuffer.wrap(event).order(ByteOrder.LITTLE_ENDIAN).getInt(offset));
    }

    private static boolean isZero(ColumnType type, Serializable value) {
        return switch (type) {
            case DATE, DATETIME, DATETIME_V2 -> value instanceof Long millis && millis < YEAR_1_MILLIS;
            case TIMESTAMP, TIMESTAMP_V2 -> Long.valueOf(0).equals(value);
            case YEAR -> value instanceof Integer year && year <= 1900;
            case null, default -> false;
        };
    }

    /** Goes through one transaction's events. */
    private static final class Search {
        private final Predicate<String> isWanted;
        private final Map<Long, TableMapEventData> wanted = new HashMap<>();
        private final Map<String, Zeros> found = new HashMap<>();

        Search(Predicate<String> isWanted) {
            this.isWanted = isWanted;
        }

        /** True if it is the last. */
        boolean take(byte[] event, EventDeserializer decoder) throws IOException {
            int type = typeOf(event);
            if (type == TABLE_MAP && decode(event, decoder) instanceof TableMapEventData table) {
                wanted.compute(table.getTableId(), (_, _) -> isWanted.test(nameOf(table)) ? table : null);
            } else if (WRITES_AND_UPDATES.contains(type) && wanted.containsKey(tableOf(event))) {
                TableMapEventData table = wanted.get(tableOf(event));
                for (Serializable[] row : rowsAfter(decode(event, decoder))) {
                    note(row, table);
                }
            } else if (type == QUERY && decode(event, decoder) instanceof QueryEventData query) {
                return Set.of("COMMIT", "ROLLBACK").contains(query.getSql());
            } else if (type == COMPRESSED) {
                takeCompressed(event);
            } else if (GTIDS.contains(type) || type == HEARTBEAT) {
                throw new IOException("the transaction has no end that is known here");
            }
            return type == COMPRESSED || ENDINGS.contains(type);
        }

        /** The library would hold all of its events in memory at once. */
        private void takeCompressed(byte[] event) throws IOException {
            var body = new ByteArrayInputStream(Arrays.copyOfRange(event, HEADER_BYTES, event.length));
            // Its fields are each a kind, a length and a value. The kind 0 ends them.
            while (body.readPackedInteger() != 0) {
                body.read(body.readPackedInteger());
            }
            EventDeserializer inner = newDecoder();
            try (var events = new ZstdInputStream(new java.io.ByteArrayInputStream(body.read(body.available())))) {
                byte[] next;
                do {
                    next = nextIn(events);
                } while (!take(next, inner));
            }
        }

        private static byte[] nextIn(InputStream events) throws IOException {
            byte[] header = events.readNBytes(HEADER_BYTES);
            long length = numberAt(LENGTH_AT, header);
            if (length > BinlogDump.MOST_EVENT_BYTES) {
                throw new IOException("an event has %d bytes".formatted(length));
            }
            byte[] event = Arrays.copyOf(header, (int) length);
            if (events.readNBytes(event, HEADER_BYTES, event.length - HEADER_BYTES) < length - HEADER_BYTES) {
                throw new IOException("an event is cut short");
            }
            return event;
        }

        private void note(Serializable[] row, TableMapEventData table) throws IOException {
            byte[] types = table.getColumnTypes();
            if (row.length != types.length) {
                throw new IOException("a row is logged in part");
            }
            for (int column = 0; column < row.length; column++) {
                if (isZero(ColumnType.byCode(Byte.toUnsignedInt(types[column])), row[column])) {
                    found.computeIfAbsent(nameOf(table), _ -> new Zeros(types.length, new BitSet()))
                            .columns
                            .set(column);
                }
            }
        }

        private static List<Serializable[]> rowsAfter(EventData rows) {
            return rows instanceof UpdateRowsEventData updates
                    ? updates.getRows().stream().map(Map.Entry::getValue).toList()
                    : ((WriteRowsEventData) rows).getRows();
        }

        /** Its id has six bytes. */
        private static long tableOf(byte[] rows) {
            return numberAt(HEADER_BYTES, rows) | (numberAt(HEADER_BYTES + 2, rows) >>> 16 << 32);
        }

        private static String nameOf(TableMapEventData table) {
            return table.getDatabase() + "." + table.getTable();
        }
    }
}
