package dev.shunt.sources.kafka;

import dev.shunt.sources.compare.Binlog;
import dev.shunt.sources.compare.BinlogPlace;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Function;

/** Goes through the transactions of MySQL's binary log that concern a source. It holds a page of events at most. */
final class BinlogCursor {
    enum Outcome {
        UNDECIDED,
        COMMITTED,
        ROLLED_BACK
    }

    private final Binlog log;
    private final Function<BinlogPlace, BinlogTransaction> begin;
    private final Deque<Binlog.Event> events = new ArrayDeque<>();
    /** Where the next page begins. */
    private BinlogPlace unread;

    private Optional<BinlogTransaction> current;
    private boolean isCurrentWhole;
    /** How far the current transaction's outcome has been looked for. */
    private Optional<BinlogPlace> searched = Optional.empty();

    private boolean isLost;

    /** @param within the transaction in whose middle {@code from} lies, if it does */
    BinlogCursor(
            Binlog log,
            BinlogPlace from,
            Optional<BinlogTransaction> within,
            Function<BinlogPlace, BinlogTransaction> begin) {
        this.log = log;
        this.begin = begin;
        unread = from;
        current = within;
    }

    /** All that concerns the source before this place has been passed. */
    BinlogPlace place() {
        return current.map(transaction -> transaction.start)
                .orElseGet(() -> events.isEmpty() ? unread : events.getFirst().place());
    }

    /** Whether the server lacks the place, as it has purged the file or is another server. */
    boolean isLost() {
        return isLost;
    }

    /** It stays the same until {@link #pass}. Empty at the log's end. */
    Optional<BinlogTransaction> peek() {
        boolean isAtTheEnd = false;
        while (!isCurrentWhole && !isLost) {
            if (events.isEmpty() && !isAtTheEnd) {
                isAtTheEnd = readPage();
            } else if (current.isPresent() && (events.isEmpty() || BinlogTransaction.beginsWith(events.getFirst()))) {
                current = current.filter(BinlogTransaction::concernsTheSource);
                isCurrentWhole = current.isPresent();
            } else if (events.isEmpty()) {
                break;
            } else {
                Binlog.Event event = events.removeFirst();
                current = current.or(() -> Optional.of(begin.apply(event.place())));
                current.orElseThrow().add(event);
            }
        }
        return current.filter(_ -> isCurrentWhole);
    }

    void pass() {
        current = Optional.empty();
        isCurrentWhole = false;
        searched = Optional.empty();
    }

    /** Of the transaction that {@link #peek} has given. */
    Outcome outcome() {
        Optional<String> xid = current.orElseThrow().preparedAs();
        if (xid.isEmpty()) {
            return Outcome.COMMITTED;
        }
        Outcome found = outcomeIn(events, xid.get());
        for (boolean hasMore = true; found == Outcome.UNDECIDED && hasMore; ) {
            Optional<Binlog.Page> page = log.read(searched.orElse(unread));
            isLost = page.isEmpty();
            hasMore = page.filter(read -> !read.isLast()).isPresent();
            found = page.map(read -> outcomeIn(read.events(), xid.get())).orElse(found);
            if (found == Outcome.UNDECIDED) {
                searched = page.map(Binlog.Page::next);
            }
        }
        return found;
    }

    private static Outcome outcomeIn(Iterable<Binlog.Event> later, String xid) {
        for (Binlog.Event event : later) {
            if (event.type().equals("Query") && event.info().startsWith("XA ")) {
                String statement = event.info() + " ";
                if (statement.startsWith("XA COMMIT " + xid + " ")) {
                    return Outcome.COMMITTED;
                } else if (statement.startsWith("XA ROLLBACK " + xid + " ")) {
                    return Outcome.ROLLED_BACK;
                }
            }
        }
        return Outcome.UNDECIDED;
    }

    /** True at the log's end, which is also a transaction's. */
    private boolean readPage() {
        Optional<Binlog.Page> page = log.read(unread);
        isLost = page.isEmpty();
        page.ifPresent(read -> {
            events.addAll(read.events());
            unread = read.next();
        });
        return page.filter(Binlog.Page::isLast).isPresent();
    }
}
