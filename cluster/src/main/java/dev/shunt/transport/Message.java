package dev.shunt.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * What crosses a connection.
 *
 * @param lane the endpoint's number; messages of one lane keep their order
 * @param call pairs a reply with its request
 */
record Message(Kind kind, int lane, long call, byte[] body) {
    static final int MAX_BODY_BYTES = 65 << 20;
    static final byte[] NO_BODY = new byte[0];
    static final Message PING = control(Kind.PING, NO_BODY);

    enum Kind {
        HELLO(0),
        REFUSAL(1),
        PING(2),
        REQUEST(3),
        ONE_WAY(4),
        REPLY(5),
        FAILURE(6);

        private static final Kind[] ALL = values();

        final int code;

        Kind(int code) {
            this.code = code;
        }

        static Kind of(int code) {
            return ALL[code];
        }
    }

    static Message control(Kind kind, byte[] body) {
        return new Message(kind, 0, 0, body);
    }

    static int laneOf(Endpoint<?, ?> endpoint) {
        return endpoint.name().hashCode();
    }

    static byte[] bodyOf(Object value, Class<?> type) {
        byte[] body = Endpoint.encode(value, type);
        if (body.length > MAX_BODY_BYTES) {
            throw new TransportException("A message of %d bytes is too large".formatted(body.length));
        }
        return body;
    }

    <T> T read(Class<T> type) {
        return Endpoint.decode(body, type);
    }

    Message answer(Kind answerKind, byte[] answerBody) {
        return new Message(answerKind, lane, call, answerBody);
    }

    /** What a node tells each peer of the cluster that it belongs to. */
    static Message greeting(Founding founding) {
        return control(Kind.HELLO, founding.text().getBytes(UTF_8));
    }

    /** That of a {@link #greeting}. */
    Founding founding() {
        return Founding.parse(new String(body, UTF_8));
    }
}
