package dev.shunt.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;

/** Speaks the protocol byte by byte, for what no driver would send. */
public final class RawClient implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream input;
    private final DataOutputStream output;

    RawClient(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(60_000);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        output = new DataOutputStream(socket.getOutputStream());
    }

    public static RawClient connected(int port) throws IOException {
        var client = new RawClient(port);
        client.greet(3 << 16, "user", "shunt", "").replies();
        return client;
    }

    RawClient greet(Object... parts) throws IOException {
        output.write(framed(parts));
        return this;
    }

    /** The parts as the protocol writes them, after their length. */
    static byte[] framed(Object... parts) {
        var body = new ByteArrayOutputStream();
        for (Object part : parts) {
            body.writeBytes(
                    switch (part) {
                        case String text -> (text + '\0').getBytes(UTF_8);
                        case Integer number ->
                            ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
                        case Short number ->
                            ByteBuffer.allocate(Short.BYTES).putShort(number).array();
                        case Character letter -> new byte[] {(byte) letter.charValue()};
                        default -> (byte[]) part;
                    });
        }
        int length = Integer.BYTES + body.size();
        return ByteBuffer.allocate(length)
                .putInt(length)
                .put(body.toByteArray())
                .array();
    }

    public RawClient send(char type, Object... parts) throws IOException {
        output.writeByte(type);
        return greet(parts);
    }

    /** Parses and binds a statement without parameters, both under this name. */
    RawClient prepare(String name, String sql) throws IOException {
        return send('P', name, sql, (short) 0).send('B', name, name, (short) 0, (short) 0, (short) 0);
    }

    /** Reads one byte. */
    void awaitReply() throws IOException {
        input.readByte();
    }

    DataOutputStream output() {
        return output;
    }

    /** The types of the messages up to ReadyForQuery or the connection's end. An error is followed by its code. */
    String replies() throws IOException {
        var types = new StringBuilder();
        for (int type = input.read(); type >= 0; type = input.read()) {
            String body = new String(input.readNBytes(input.readInt() - Integer.BYTES), UTF_8);
            types.append((char) type);
            if (type == 'E') {
                int code = body.indexOf("\0C") + 2;
                types.append('(').append(body, code, code + 5).append(')');
            } else if (type == 'Z') {
                return types + ":" + body;
            }
        }
        return types.toString();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
