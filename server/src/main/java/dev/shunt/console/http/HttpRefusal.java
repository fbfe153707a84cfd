package dev.shunt.console.http;

/** Ends a request with this status. The message is for the client. */
public final class HttpRefusal extends RuntimeException {
    private final Status status;

    public HttpRefusal(Status status, String message) {
        super(message, null, false, false);
        this.status = status;
    }

    public Status status() {
        return status;
    }
}
