package dev.shunt.console.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpServerTest {
    private static final Duration LONG = Duration.ofMinutes(5);
    private static final String HELLO = "GET /hello?to=you HTTP/1.1\r\nConnection: close\r\n\r\n";

    private final int port = Ports.reserve(1);

    @Test
    void whatIsTooLargeOrNotHttpIsRefused() throws IOException {
        try (var _ = serve(new HttpServer.Limits(9, 9, 100, LONG))) {
            assertThat(send("POST / HTTP/1.1\r\nConnection: close\r\nContent-Length: 101\r\n\r\n"))
                    .startsWith("HTTP/1.1 413");
            assertThat(send("GET / HTTP/1.1\r\nPadding: " + "x".repeat(9000) + "\r\n\r\n"))
                    .startsWith("HTTP/1.1 400");
            assertThat(send("SELECT 1;\r\n\r\n")).startsWith("HTTP/1.1 400");
            assertThat(send(HELLO)).startsWith("HTTP/1.1 200").endsWith("/hello\n");
        }
    }

    @Test
    void anErrorInTheHandlerEndsOnlyItsRequest() throws IOException {
        try (var _ = serve(HttpServer.Limits.USUAL)) {
            assertThat(send(HELLO.replace("hello", "bug"))).startsWith("HTTP/1.1 500");
            assertThat(send(HELLO)).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void aClientWithTooManyConnectionsLosesItsOldestAndIsStillAnswered() throws IOException {
        try (var _ = serve(new HttpServer.Limits(9, 2, 100, LONG));
                Socket oldest = connect();
                var _ = connect()) {
            assertThat(send(HELLO)).startsWith("HTTP/1.1 200");
            assertThat(oldest.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void aRequestThatNeverEndsIsCutOffHoweverSteadilyItComes() throws IOException, InterruptedException {
        try (var _ = serve(new HttpServer.Limits(9, 9, 100_000, Duration.ofMillis(300)));
                Socket socket = connect()) {
            socket.getOutputStream().write("POST / HTTP/1.1\r\nContent-Length: 100000\r\n\r\n".getBytes(UTF_8));
            while (accepts(socket)) {
                Thread.sleep(20);
            }
        }
    }

    /** Each of these is refused by the codec itself, as TLS answers a request for new keys, before any handler sees it. */
    @Test
    void aClientThatTakesNoAnswersIsNotReadFrom() throws IOException {
        byte[] requests =
                "POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\nxx".repeat(1000).getBytes(UTF_8);
        long farMoreThanSocketsHold = 64 << 20;
        try (var _ = serve(new HttpServer.Limits(9, 9, 1, LONG));
                var client = SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
                var selector = Selector.open()) {
            client.configureBlocking(false).register(selector, SelectionKey.OP_WRITE);
            ByteBuffer unsent = ByteBuffer.wrap(requests);
            long sent = 0;
            try {
                while (sent < farMoreThanSocketsHold && selector.select(_ -> {}, 5_000) > 0) {
                    sent += client.write(unsent.hasRemaining() ? unsent : unsent.rewind());
                }
            } catch (IOException _) {
                // Hanging up is as good as not reading.
            }
            assertThat(sent).isLessThan(farMoreThanSocketsHold);
        }
    }

    private static boolean accepts(Socket socket) {
        try {
            socket.getOutputStream().write('x');
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private HttpServer serve(HttpServer.Limits limits) throws IOException {
        var server = new HttpServer(
                Optional.empty(),
                limits,
                request -> {
                    if (request.path().equals("/bug")) {
                        throw new StackOverflowError();
                    }
                    return Response.text(Status.OK, request.path());
                },
                _ -> false);
        server.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        return server;
    }

    private Socket connect() throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(30_000);
        return socket;
    }

    /** All that comes back until the server closes the connection. */
    private String send(String request) {
        try (Socket socket = connect()) {
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        } catch (SocketException _) {
            return "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
