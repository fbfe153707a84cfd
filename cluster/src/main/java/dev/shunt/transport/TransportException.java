package dev.shunt.transport;

/** A call got no reply, or its handler failed with something other than a {@code SqlException}. */
public final class TransportException extends RuntimeException {
    /** Earlier releases use the same words. */
    static final String NOT_SERVED = " does not serve that request yet";

    public TransportException(String message) {
        super(message, null, false, false);
    }

    /** Whether a call failed because its node, though up, has no such endpoint. */
    public static boolean isNotServed(Throwable failure) {
        return Failure.of(failure).message().endsWith(NOT_SERVED);
    }
}
