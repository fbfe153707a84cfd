package dev.shunt.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.pgwire.format.WireType;
import dev.shunt.security.Logins;
import dev.shunt.security.UserChange;
import dev.shunt.security.Users;
import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.session.FakeDatabase;
import dev.shunt.value.Type;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Takes any bytes for all that a client sends. Unless they begin as a greeting does, a greeting is put before them. The
 * server may refuse anything, but never with an internal error, and it must release what it has pinned.
 */
public final class WireFuzzer {
    private static final int VERSION = 3 << 16;
    private static final Users USERS = Users.AT_FIRST.after(
            new UserChange(UserChange.Kind.CREATE, "ana", Optional.empty(), Optional.of(ScramVerifier.of("secret"))));
    private static final byte[] GREETING = RawClient.framed(VERSION, "user", "shunt", "statement_timeout", "1s", "");
    private static final short NONE = 0;
    private static final short ONE = 1;

    private WireFuzzer() {}

    public static void fuzzerTestOneInput(byte[] input) {
        var socket = new ScriptedSocket(input.length > 0 && input[0] == 0 ? input : joined(GREETING, input));
        var database = new FakeDatabase(ServerRig.TABLES);
        var logins = new Logins(_ -> USERS, Optional.empty());
        try {
            new Reception(database, logins, Optional.empty(), new OpenConnections(1)).serve(socket);
        } catch (IOException | UncheckedIOException _) {
            // The input has ended.
        }
        String replies = socket.received.toString(ISO_8859_1);
        int internal = replies.indexOf("\0CXX000\0Minternal error");
        if (internal >= 0) {
            throw new AssertionError(replies.substring(internal));
        } else if (database.openSnapshots() != 0) {
            throw new AssertionError("a snapshot was left open");
        }
    }

    public static List<byte[]> seeds() {
        byte[] first = "n,,n=,r=nonce".getBytes(UTF_8);
        var seeds = new ArrayList<>(List.of(
                joined(
                        RawClient.framed(80_877_103),
                        RawClient.framed(VERSION, "user", "ana", "database", "shunt", ""),
                        message('p', "SCRAM-SHA-256", first.length, first),
                        message('p', ("c=biws,r=nonce,p=" + "A".repeat(43) + "=").getBytes(UTF_8))),
                RawClient.framed(80_877_102, 1, 2),
                RawClient.framed(VERSION + 2, "user", "shunt", "options", "-c TimeZone=UTC", "_pq_.x", "y", ""),
                joined(message('Q', "BEGIN; INSERT INTO item VALUES (1, 'a', 2); TABLE item; COMMIT"), message('X')),
                joined(
                        message('Q', "COPY item FROM STDIN"),
                        message('d', "1\t\\x41\t\\N\n\\.\n".getBytes(UTF_8)),
                        message('c')),
                joined(
                        message('Q', "COPY item FROM STDIN (FORMAT csv, HEADER)"),
                        message('d', "h\n1,\"a\"\"\",2\r\n".getBytes(UTF_8)),
                        message('f', "no")),
                joined(
                        message('Q', "BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO item (id) VALUES (1), (2)"),
                        message('P', "s", "SELECT * FROM item", NONE),
                        message('B', "p", "s", NONE, NONE, ONE, ONE),
                        message('D', 'P', "p"),
                        message('E', "p", 1),
                        message('H'),
                        message('C', 'P', "p"),
                        message('C', 'S', "s"),
                        message('S'))));
        for (Type.Kind kind : Type.Kind.values()) {
            WireType type = WireType.of(Type.of(kind));
            for (int length : List.of(1, 2, 4, 8, 10, 16)) {
                seeds.add(echo(type, ONE, new byte[length]));
            }
            for (String text : List.of("1.5e3", "2024-02-29 01:02:03.4+01", "1 year 02:03")) {
                seeds.add(echo(type, NONE, text.getBytes(UTF_8)));
            }
        }
        return seeds;
    }

    private static byte[] echo(WireType type, short format, byte[] value) {
        return joined(
                message('P', "", "SELECT $1", ONE, type.oid()),
                message('D', 'S', ""),
                message('B', "", "", ONE, format, ONE, value.length, value, ONE, format),
                message('E', "", 0),
                message('S'));
    }

    private static byte[] message(char type, Object... parts) {
        return joined(new byte[] {(byte) type}, RawClient.framed(parts));
    }

    private static byte[] joined(byte[]... parts) {
        var all = new ByteArrayOutputStream();
        List.of(parts).forEach(all::writeBytes);
        return all.toByteArray();
    }

    private static final class ScriptedSocket extends Socket {
        private final InputStream sent;
        private final ByteArrayOutputStream received = new ByteArrayOutputStream();

        ScriptedSocket(byte[] input) {
            sent = new FilterInputStream(new ByteArrayInputStream(input)) {
                /** A look ahead finds the client still there, or none of its writes would be committed. */
                @Override
                public int read(byte[] target, int offset, int length) throws IOException {
                    if (available() == 0 && getSoTimeout() == 1) {
                        throw new SocketTimeoutException();
                    }
                    return super.read(target, offset, length);
                }
            };
        }

        @Override
        public InetAddress getInetAddress() {
            return InetAddress.getLoopbackAddress();
        }

        @Override
        public InputStream getInputStream() {
            return sent;
        }

        @Override
        public OutputStream getOutputStream() {
            return received;
        }
    }
}
