package dev.shunt.sources.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.sources.sink.Unreadable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A place in the origin's order of commits. Only those of one stream can be compared: MySQL's GTIDs have one for each server. */
record LogPoint(String stream, long number) {
    /** Two GTIDs of a group that differ by more may be of two members' blocks, which hold a million unless that is changed. */
    static final long FAR = 1_000;

    private static final Pattern BINLOG = Pattern.compile("file=(.*)\\.(\\d{1,7}),pos=(\\d{1,12})");
    private static final Pattern MARIADB = Pattern.compile("(\\d+)-\\d+-(\\d{1,18})");
    private static final Pattern NUMBERED = Pattern.compile("(.+):(\\d{1,18})");
    private static final Pattern LAST_COMMIT = Pattern.compile("\\[\"(\\d{1,18})\"");
    private static final int POSITION_BITS = 40;

    /** PostgreSQL's connector writes {@code xid:lsn}, with another LSN in each record of the transaction. */
    static String transactionOf(String id) {
        int colon = id.indexOf(':');
        return colon > 0 && id.chars().limit(colon).allMatch(Character::isDigit) ? id.substring(0, colon) : id;
    }

    /** Of the transaction whose end has this id. */
    static LogPoint ofCommit(String id) {
        if (NUMBERED.matcher(id) instanceof Matcher numbered && numbered.matches()) {
            return new LogPoint(
                    transactionOf(id).equals(id) ? numbered.group(1) : "", Long.parseLong(numbered.group(2)));
        } else if (BINLOG.matcher(id) instanceof Matcher binlog && binlog.matches()) {
            return new LogPoint(
                    binlog.group(1),
                    Long.parseLong(binlog.group(2)) << POSITION_BITS | Long.parseLong(binlog.group(3)));
        } else if (MARIADB.matcher(id) instanceof Matcher gtid && gtid.matches()) {
            return new LogPoint(gtid.group(1), Long.parseLong(gtid.group(2)));
        }
        throw new Unreadable("its transaction \"" + id + "\" has no place in a log of PostgreSQL, MySQL or MariaDB");
    }

    /**
     * One that lies after all earlier commits, and not after that of this change. A change's own LSN will not do, as transactions
     * overlap in PostgreSQL's log. It serves only where the connector knows of no earlier commit.
     */
    static LogPoint ofChange(JsonNode source, String transaction) {
        if (!source.has("lsn")) {
            return ofCommit(transaction);
        }
        Matcher last = LAST_COMMIT.matcher(source.path("sequence").asText());
        return new LogPoint(
                "",
                last.lookingAt()
                        ? Long.parseLong(last.group(1)) + 1
                        : source.path("lsn").asLong());
    }

    /** Whether it is a place in one MySQL server's files, and no GTID. */
    boolean isInAFile() {
        return !stream.isEmpty() && number >> POSITION_BITS > 0;
    }

    boolean isAfter(LogPoint other) {
        return number > other.number || !stream.equals(other.stream);
    }
}
