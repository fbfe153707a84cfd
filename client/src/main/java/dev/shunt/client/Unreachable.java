package dev.shunt.client;

/** No node could answer. Nothing is known of the request, and it is safe to make it again. */
public final class Unreachable extends RuntimeException {
    public Unreachable(String message) {
        super(message);
    }
}
