package dev.shunt.transport;

/** A call got no reply, or its handler failed with something other than a {@code SqlException}. */
public final class TransportException extends RuntimeException {
    public TransportException(String message) {
        super(message, null, false, false);
    }
}
