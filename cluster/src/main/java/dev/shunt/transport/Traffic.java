package dev.shunt.transport;

/** Bytes that have gone to other nodes, and come from them. */
public record Traffic(long sent, long received) {
    public static final Traffic NONE = new Traffic(0, 0);

    public Traffic plus(Traffic other) {
        return new Traffic(sent + other.sent, received + other.received);
    }
}
