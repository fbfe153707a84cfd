package dev.shunt.audit.clients;

import dev.shunt.audit.history.Call;
import dev.shunt.audit.history.Event;
import dev.shunt.audit.model.Change;
import dev.shunt.audit.model.Graph;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicInteger;

/** Writes in a lane of its own, and moves to a new one whenever an outcome is unknown. */
final class Writer {
    private static final int COUNTERS = 3;
    private static final int ACCOUNTS_PER_LANE = 16;
    private static final int ORDERS_PER_LANE = 400;
    private static final long ORDER_IDS_PER_LANE = 1_000_000;
    private static final int MOST_REPEATED_LINES = 30_000;
    private static final int LOAD_BATCH = 1000;
    private static final List<String> REGIONS = List.of("north", "south", "east", "west", "isles", "Abroad");

    private final Link link;
    private final Random random;
    private final AtomicInteger lanes;
    private final Reader reader;
    private int lane;
    private int seq;

    Writer(Link link, Random random, AtomicInteger lanes) {
        this.link = link;
        this.random = random;
        this.lanes = lanes;
        reader = new Reader(link, random);
        lane = lanes.getAndIncrement();
    }

    /** Gives fills something to scan. These orders belong to the accounts of the first lanes, which keep changing. */
    void load(int orders) {
        var changes = new ArrayList<Change>();
        for (int id = 0; id < orders; id++) {
            changes.add(order(id, 1 + skewed(6)));
            if (changes.size() == LOAD_BATCH) {
                require(commit(changes));
                changes = new ArrayList<>();
            }
        }
        changes.add(Graph.AWKWARD_ORDER);
        for (int id = 0; id < COUNTERS; id++) {
            changes.add(new Change.CreateCounter(id));
        }
        require(commit(changes));
        require(link.call(() -> link.commit("INSERT INTO tickets VALUES (0, 0)")));
    }

    void writeBlindly() {
        if (commit(someChanges()).done() && random.nextInt(40) == 0) {
            reader.inOneStatement();
        }
        Pause.millis(random.nextInt(30));
    }

    /** Small changes to the same keys come before and after the COPY, in its own transaction and in the next. */
    void copy(boolean sometimesHuge) {
        int lines = sometimesHuge && random.nextInt(20) == 0 ? Change.CopyOrders.HUGE : Change.CopyOrders.KEYS;
        List<Change> changes = someChanges();
        changes.add(new Change.CopyOrders(
                lane * ORDER_IDS_PER_LANE,
                lines + skewed(MOST_REPEATED_LINES),
                lanes.get() * ACCOUNTS_PER_LANE,
                random.nextLong()));
        changes.addAll(someChanges());
        if (commit(changes).done() && random.nextBoolean()) {
            reader.inOneStatement();
        }
        commit(someChanges());
        Pause.millis(random.nextInt(5000));
    }

    /** Fights the other nodes for the same few rows, so that conflicts are common. */
    void contend() {
        if (random.nextBoolean()) {
            List<Change> changes = someChanges();
            changes.add(random.nextInt(changes.size()), new Change.Increment(random.nextInt(COUNTERS)));
            commit(changes);
        } else {
            drawTicket();
        }
        Pause.millis(random.nextInt(200));
    }

    private void drawTicket() {
        var drawn = new ArrayList<String>();
        Call call = link.call(
                () -> drawn.addAll(link.commit("UPDATE tickets SET drawn = drawn + 1 WHERE id = 0 RETURNING drawn")));
        link.recorder().add(new Event.Ticket(call, drawn.isEmpty() ? 0 : Long.parseLong(drawn.getFirst())));
    }

    private Call commit(List<Change> changes) {
        seq++;
        Call call = link.call(() -> {
            send(changes);
            link.commit("COMMIT");
        });
        link.recorder().add(new Event.Write(call, lane, seq, changes));
        if (call.outcome() == Call.Outcome.UNKNOWN) {
            lane = lanes.getAndIncrement();
            seq = 0;
        }
        return call;
    }

    private void send(List<Change> changes) throws SQLException {
        var statements = new StringJoiner(";").add("BEGIN").add("INSERT INTO heads VALUES (" + lane + ", " + seq + ")");
        for (Change change : changes) {
            if (change instanceof Change.CopyOrders copy) {
                link.run(statements.toString());
                link.copy(copy.sql(), copy.csv());
                statements = new StringJoiner(";");
            } else {
                statements.add(change.sql());
            }
        }
        link.run(statements
                .add("INSERT INTO receipts VALUES (" + lane + ", " + seq + ")")
                .toString());
    }

    private List<Change> someChanges() {
        var changes = new ArrayList<Change>();
        for (int left = 1 + skewed(30); left > 0; left--) {
            long order = lane * ORDER_IDS_PER_LANE + skewed(ORDERS_PER_LANE);
            long account = (long) lane * ACCOUNTS_PER_LANE + random.nextInt(ACCOUNTS_PER_LANE);
            int dice = random.nextInt(400);
            if (dice == 0) {
                changes.add(new Change.DeleteAccount(account));
            } else if (dice < 8) {
                changes.add(new Change.PutAccount(account, REGIONS.get(skewed(REGIONS.size())), random.nextInt(3)));
            } else if (dice < 80) {
                changes.add(new Change.DeleteOrder(order));
            } else {
                changes.add(order(order, lanes.get() - 1 - skewed(lanes.get())));
            }
        }
        return changes;
    }

    private Change order(long id, int laneOfAccount) {
        return new Change.PutOrder(
                id,
                (long) laneOfAccount * ACCOUNTS_PER_LANE + skewed(ACCOUNTS_PER_LANE),
                skewed(20),
                random.nextInt(8) == 0 ? "void" : "open",
                1 + random.nextInt(9),
                random.nextInt(10) == 0 ? null : Long.valueOf(random.nextInt(100_000) - 1000));
    }

    private int skewed(int bound) {
        return (int) (bound * Math.pow(random.nextDouble(), 3));
    }

    private static void require(Call call) {
        if (!call.done()) {
            throw new IllegalStateException("The first rows could not be loaded " + call);
        }
    }
}
