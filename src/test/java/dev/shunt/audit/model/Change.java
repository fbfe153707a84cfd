package dev.shunt.audit.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** One statement of a transaction. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface Change {
    record PutOrder(long id, long account, int day, String status, int quantity, Long amount) implements Change {}

    record DeleteOrder(long id) implements Change {}

    record PutAccount(long id, String region, int tier) implements Change {}

    record DeleteAccount(long id) implements Change {}

    record CreateCounter(int id) implements Change {}

    /** The only change to a row that several lanes write. Increments commute, so their order need not be known. */
    record Increment(int id) implements Change {}

    default String sql() {
        return switch (this) {
            case PutOrder order ->
                "INSERT INTO orders VALUES (%s, %s, %s, '%s', %s, %s)"
                        .formatted(order.id, order.account, order.day, order.status, order.quantity, order.amount);
            case DeleteOrder(long id) -> "DELETE FROM orders WHERE id = " + id;
            case PutAccount(long id, String region, int tier) ->
                "INSERT INTO accounts VALUES (%s, '%s', %s)".formatted(id, region, tier);
            case DeleteAccount(long id) -> "DELETE FROM accounts WHERE id = " + id;
            case CreateCounter(int id) -> "INSERT INTO counters VALUES (" + id + ", 0)";
            case Increment(int id) -> "UPDATE counters SET total = total + 1 WHERE id = " + id;
        };
    }
}
