package dev.shunt.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SlowPlanningTest {
    private final AtomicInteger applies = new AtomicInteger();

    @Test
    void aTryThatOutlastsAllPatienceIsRepeatedWhileTheClusterAnswers() throws IOException {
        try (var node = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                var client = new AdminClient(
                        ClusterUrl.parse("postgresql://127.0.0.1:" + node.getLocalPort()),
                        _ -> {},
                        Duration.ofSeconds(1))) {
            acceptOne(node);

            assertThat(client.apply(ApplyRequest.askingFor("token"))).isEqualTo(ApplyReply.NOTHING_TO_DO);
            assertThat(applies).hasValue(2);
        }
    }

    private void acceptOne(ServerSocket node) {
        Thread.ofVirtual().start(() -> {
            try (Socket socket = node.accept()) {
                acceptOne(node);
                serve(new DataInputStream(socket.getInputStream()), new DataOutputStream(socket.getOutputStream()));
            } catch (IOException | InterruptedException _) {
                // The client or the test has ended.
            }
        });
    }

    /** Just enough of PostgreSQL's protocol. It sits on the first apply, and then hangs up. */
    private void serve(DataInputStream in, DataOutputStream out) throws IOException, InterruptedException {
        while (in.readNBytes(in.readInt() - Integer.BYTES).length == Integer.BYTES) {
            out.write('N');
        }
        send(out, 'R', "\0\0\0\0");
        send(out, 'S', "server_version\0" + "15\0");
        send(out, 'Z', "I");
        while (true) {
            byte type = in.readByte();
            var body = new String(in.readNBytes(in.readInt() - Integer.BYTES), ISO_8859_1);
            if (body.contains("shunt.apply") && applies.incrementAndGet() == 1) {
                Thread.sleep(Duration.ofSeconds(3));
                return;
            } else if (type == 'P') {
                send(out, '1', "");
                send(out, '2', "");
                String reply = "{\"number\": 0}";
                send(out, 'T', "\0\1reply\0" + "\0".repeat(9) + "\31" + "\0".repeat(8));
                send(out, 'D', "\0\1\0\0\0" + (char) reply.length() + reply);
                send(out, 'C', "CALL\0");
                send(out, 'Z', "I");
            }
        }
    }

    private static void send(DataOutputStream out, char type, String body) throws IOException {
        out.write(type);
        out.writeInt(Integer.BYTES + body.length());
        out.writeBytes(body);
    }
}
