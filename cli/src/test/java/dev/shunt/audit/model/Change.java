package dev.shunt.audit.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** One statement of a transaction. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface Change {
    record PutOrder(long id, long account, int day, String status, int quantity, Long amount) implements Change {}

    /**
     * A {@code COPY} that is too large for the log. It names every one of its keys, and then some again, so the order of
     * its lines matters. The record holds only what it takes to make them again.
     */
    record CopyOrders(long firstId, int lines, int accounts, long seed) implements Change {
        public static final int KEYS = 4000;

        /** From this many lines on, a load is computed in several epochs before it is acknowledged. */
        public static final int HUGE = 200_000;

        /** So that the keys alone, each with its last line, pass the 1 MiB above which a write travels as files. */
        private static final int NOTE_REPEATS = 30;

        public List<PutOrder> orders() {
            var random = new Random(seed);
            var orders = new ArrayList<PutOrder>();
            for (int line = 0; line < lines; line++) {
                orders.add(new PutOrder(
                        firstId + (line < KEYS ? line : random.nextInt(KEYS)),
                        random.nextInt(accounts),
                        random.nextInt(20),
                        random.nextInt(8) == 0 ? "void" : "open",
                        1 + random.nextInt(9),
                        Long.valueOf(random.nextInt(100_000))));
            }
            return orders;
        }

        String note(PutOrder order) {
            return (order.id + "/" + order.amount + " ").repeat(lines < HUGE ? NOTE_REPEATS : 1);
        }

        public String csv() {
            var text = new StringBuilder();
            for (PutOrder it : orders()) {
                String row = Answer.row(it.id, it.account, it.day, it.status, it.quantity, it.amount, note(it));
                text.append(row.replace('|', ',')).append('\n');
            }
            return text.toString();
        }
    }

    record DeleteOrder(long id) implements Change {}

    record PutAccount(long id, String region, int tier) implements Change {}

    record DeleteAccount(long id) implements Change {}

    record CreateCounter(int id) implements Change {}

    /** The only change to a row that several lanes write. Increments commute, so their order need not be known. */
    record Increment(int id) implements Change {}

    default String sql() {
        return switch (this) {
            case PutOrder order ->
                "INSERT INTO orders VALUES (%s, %s, %s, '%s', %s, %s, NULL)"
                        .formatted(order.id, order.account, order.day, order.status, order.quantity, order.amount);
            case CopyOrders _ -> "COPY orders FROM STDIN (FORMAT csv)";
            case DeleteOrder(long id) -> "DELETE FROM orders WHERE id = " + id;
            case PutAccount(long id, String region, int tier) ->
                "INSERT INTO accounts VALUES (%s, '%s', %s)".formatted(id, region, tier);
            case DeleteAccount(long id) -> "DELETE FROM accounts WHERE id = " + id;
            case CreateCounter(int id) -> "INSERT INTO counters VALUES (" + id + ", 0)";
            case Increment(int id) -> "UPDATE counters SET total = total + 1 WHERE id = " + id;
        };
    }
}
