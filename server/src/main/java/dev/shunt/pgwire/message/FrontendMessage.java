package dev.shunt.pgwire.message;

import dev.shunt.session.syntax.Text;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.nio.ByteBuffer;
import java.util.Optional;

/** One message from a client, whose body is read from front to back. */
public final class FrontendMessage {
    private final char type;
    private ByteBuffer body;
    private final Optional<SqlException> refusal;

    FrontendMessage(char type, byte[] body) {
        this(type, body, Optional.empty());
    }

    private FrontendMessage(char type, byte[] body, Optional<SqlException> refusal) {
        this.type = type;
        this.body = ByteBuffer.wrap(body);
        this.refusal = refusal;
    }

    /** One whose body was skipped. To read any of it throws the refusal. */
    static FrontendMessage refused(char type, SqlException refusal) {
        return new FrontendMessage(type, new byte[0], Optional.of(refusal));
    }

    public char type() {
        return type;
    }

    public int length() {
        return body.limit();
    }

    public char readLetter() {
        return (char) require(1).get();
    }

    /** Two bytes without a sign, as counts and format codes are. */
    public int readCount() {
        return Short.toUnsignedInt(require(2).getShort());
    }

    public int readInt() {
        return require(4).getInt();
    }

    public String readString() {
        int start = body.position();
        int end = start;
        while (end < body.limit() && body.get(end) != 0) {
            end++;
        }
        require(end + 1 - start).position(end + 1);
        return Text.decode(body.array(), start, end);
    }

    /** A length and that many bytes, or null for NULL. */
    public byte[] readValue() {
        int length = readInt();
        if (length == -1) {
            return null;
        }
        require(length);
        var value = new byte[length];
        body.get(value);
        return value;
    }

    /** What has not been read yet. */
    public ByteBuffer rest() {
        return body;
    }

    /** Lets go of the body. A waiting thread's stack can keep the message itself for as long as its client is idle. */
    public void discard() {
        body = ByteBuffer.allocate(0);
    }

    private ByteBuffer require(int length) {
        if (length < 0 || length > body.remaining()) {
            throw refusal.orElseGet(() -> new SqlException(SqlState.PROTOCOL_VIOLATION, "invalid message format"));
        }
        return body;
    }
}
