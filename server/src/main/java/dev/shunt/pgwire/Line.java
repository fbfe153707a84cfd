package dev.shunt.pgwire;

import dev.shunt.pgwire.message.Backend;
import dev.shunt.pgwire.message.Frontend;
import dev.shunt.pgwire.message.HangUpDetector;
import dev.shunt.pgwire.message.MessageMemory;
import dev.shunt.security.tls.Credentials;
import java.io.IOException;
import java.net.Socket;
import java.util.Optional;
import javax.net.ssl.SSLSocket;

/** A client's socket, and the reader and writer of its messages, which are replaced if it turns to TLS. */
final class Line implements AutoCloseable {
    private static final String[] PROTOCOLS = {"TLSv1.3", "TLSv1.2"};

    private final MessageMemory memory;
    private Socket socket;
    private Frontend frontend;
    private Backend backend;
    private HangUpDetector hangUps;
    private Optional<byte[]> certificateHash = Optional.empty();

    Line(Socket socket, MessageMemory memory) throws IOException {
        this.memory = memory;
        socket.setTcpNoDelay(true);
        socket.setKeepAlive(true);
        use(socket);
    }

    Frontend frontend() {
        return frontend;
    }

    Backend backend() {
        return backend;
    }

    /** From any thread, once the handshake is over. */
    boolean isHungUp() {
        return hangUps.isHungUp();
    }

    String origin() {
        return socket.getInetAddress().getHostAddress();
    }

    /** Present once the line is encrypted. */
    Optional<byte[]> certificateHash() {
        return certificateHash;
    }

    /** What the old reader had buffered goes with it, so nothing sent in the clear can pass for the client's own. */
    void encrypt(Credentials credentials) throws IOException {
        var encrypted =
                (SSLSocket) credentials.serverContext().getSocketFactory().createSocket(socket, null, true);
        encrypted.setEnabledProtocols(PROTOCOLS);
        encrypted.startHandshake();
        use(encrypted);
        certificateHash = Optional.of(credentials.certificateHash());
    }

    @Override
    public void close() throws IOException {
        frontend.release();
        socket.close();
    }

    private void use(Socket next) throws IOException {
        socket = next;
        frontend = new Frontend(next, memory);
        backend = new Backend(next.getOutputStream());
        hangUps = new HangUpDetector(frontend, backend);
    }
}
