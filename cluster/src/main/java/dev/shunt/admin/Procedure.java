package dev.shunt.admin;

import dev.shunt.database.Database;
import dev.shunt.security.Role;

/**
 * What {@code CALL shunt.NAME('...')} takes and gives, as JSON. Every procedure may be repeated, on any node. In any
 * request of a user who gave a password, {@code author} is that user's name, whatever was sent.
 *
 * @param role the least that may call it
 */
public record Procedure<Q, R>(String name, Role role, Class<Q> request, Class<R> reply) {
    /** The request of a procedure that takes nothing: {@code {}}. */
    public record Empty() {}

    public static final Empty NOTHING = new Empty();

    /** Calls it from within a node. */
    public R call(Database database, Q argument) {
        return Json.read(database.administer(name, Json.write(argument)), reply);
    }
}
