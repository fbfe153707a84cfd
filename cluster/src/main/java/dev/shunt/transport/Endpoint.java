package dev.shunt.transport;

import dev.shunt.codec.Codec;

/** A kind of request and its reply. Both are records that {@link Codec} can write, {@code byte[]} or {@code Void}. */
public record Endpoint<Q, R>(String name, Class<Q> request, Class<R> reply) {
    public static byte[] encode(Object value, Class<?> type) {
        return type == Void.class ? Message.NO_BODY : type == byte[].class ? (byte[]) value : Codec.encode(value);
    }

    public static <T> T decode(byte[] body, Class<T> type) {
        if (type == Void.class) {
            return null;
        }
        return type == byte[].class ? type.cast(body) : Codec.decode(body, type);
    }
}
