package dev.shunt.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ImpostorTest {
    private static final byte[] MECHANISMS = "SCRAM-SHA-256\0\0".getBytes(UTF_8);
    private static final int SASL_OFFER = 10;

    private volatile boolean exchangeBegan;

    @Test
    void byDefaultNoPasswordIsUsedWithAListenerThatProvesNothing() throws IOException {
        try (var listener = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
            Thread.ofVirtual().start(() -> askForPasswords(listener));
            var url = ClusterUrl.parse("postgresql://ana:secret@127.0.0.1:" + listener.getLocalPort());

            Throwable refusal =
                    catchThrowable(() -> url.connect(0, Duration.ofMinutes(1)).close());

            assertThat(exchangeBegan).isFalse();
            assertThat(refusal).hasMessageContaining("proves who it is");
        }
    }

    private void askForPasswords(ServerSocket listener) {
        while (!listener.isClosed()) {
            try (Socket socket = listener.accept()) {
                var input = new DataInputStream(socket.getInputStream());
                var output = new DataOutputStream(socket.getOutputStream());
                input.skipNBytes(input.readInt() - Integer.BYTES);
                output.write('N');
                input.skipNBytes(input.readInt() - Integer.BYTES);
                output.write('R');
                output.writeInt(2 * Integer.BYTES + MECHANISMS.length);
                output.writeInt(SASL_OFFER);
                output.write(MECHANISMS);
                if (input.read() == 'p') {
                    exchangeBegan = true;
                }
            } catch (IOException _) {
                // The client has hung up, or the test is over.
            }
        }
    }
}
