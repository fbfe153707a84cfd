package dev.shunt.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.security.tls.Credentials;
import dev.shunt.security.tls.CredentialsFolder;
import dev.shunt.testing.Ports;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import javax.net.SocketFactory;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509KeyManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MutualTlsTest {
    private static final UUID CLUSTER = new UUID(1, 1);
    private static final NodeId A = new NodeId(0);
    private static final NodeId B = new NodeId(1);
    private static final Endpoint<byte[], byte[]> ECHO = new Endpoint<>("echo", byte[].class, byte[].class);

    private final int port = Ports.reserve(2);
    private final List<Peer> peers =
            List.of(new Peer(A, "a", "127.0.0.1", port), new Peer(B, "b", "127.0.0.1", port + 1));
    private final List<NettyTransport> started = new ArrayList<>();

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        started.forEach(NettyTransport::close);
    }

    @Test
    void nodesOfOneAuthorityTalk() throws IOException {
        var large = new byte[5 << 20];
        new Random(1).nextBytes(large);
        start(B, credentials("ours", "b"));
        assertThat(start(A, credentials("ours", "a")).call(B, ECHO, large).join())
                .isEqualTo(large);
    }

    @Test
    void aNodeOfAnotherAuthorityIsToldWhyNot() throws IOException {
        start(B, credentials("ours", "b"));
        assertThatThrownBy(start(A, credentials("theirs", "a")).call(B, ECHO, new byte[1])::join)
                .hasMessageContaining("lacks this cluster's credentials");
    }

    @Test
    void theAuthorityCanBeChangedOneNodeAtATime() throws IOException {
        Path before = new CredentialsFolder(folder.resolve("old")).issue(List.of("a"));
        Path after = new CredentialsFolder(folder.resolve("new")).issue(List.of("b"));
        String both = Files.readString(before.resolve("ca.crt")) + Files.readString(after.resolve("ca.crt"));
        Files.writeString(before.resolve("ca.crt"), both);
        Files.writeString(after.resolve("ca.crt"), both);
        start(B, Credentials.read(after));
        assertThat(start(A, Credentials.read(before)).call(B, ECHO, new byte[1]).join())
                .hasSize(1);
    }

    /** These callers trust the node and know the protocol, so only the node's own check can stop them. */
    @Test
    void onlyACallerWithTheClustersCertificateIsAnswered() throws IOException, GeneralSecurityException {
        Credentials node = credentials("ours", "b");
        start(B, node);
        assertThat(isGreeted(tls(node, Optional.of(credentials("ours", "a"))))).isTrue();
        assertThat(isGreeted(tls(node, Optional.of(credentials("theirs", "a")))))
                .isFalse();
        assertThat(isGreeted(tls(node, Optional.empty()))).isFalse();
        assertThat(isGreeted(SocketFactory.getDefault())).isFalse();
    }

    @Test
    void aNodeWillNotStartWithCredentialsThatOthersWouldRefuse() throws IOException {
        Path ours = new CredentialsFolder(folder.resolve("ours")).issue(List.of("a"));
        Path theirs = new CredentialsFolder(folder.resolve("theirs")).issue(List.of("a"));
        Files.copy(theirs.resolve("ca.crt"), ours.resolve("ca.crt"), StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(() -> Credentials.read(ours)).hasMessageContaining("cannot be used");
    }

    @Test
    void aDrainedNodeLosesItsOpenConnectionAndIsToldWhy() throws IOException {
        NettyTransport staying = start(B, credentials("ours", "b"));
        NettyTransport leaving = start(A, credentials("ours", "a"));
        assertThat(leaving.call(B, ECHO, new byte[1]).join()).hasSize(1);
        assertThat(staying.call(A, ECHO, new byte[1]).join()).hasSize(1);

        staying.revokeCertificatesBy(new ClusterShape(peers, 1)
                .withCertificates(staying::certificateOf)
                .with(A, MembershipState.REMOVED));

        leaving.refusedAsDrained().join();
        assertThatThrownBy(leaving.call(B, ECHO, new byte[1])::join).hasCauseInstanceOf(TransportException.class);
    }

    @Test
    void aDrainedNodesCertificatePassesForNoOtherUnlessThatSharesIt() throws IOException, GeneralSecurityException {
        Credentials node = credentials("ours", "b");
        Credentials drained = credentials("ours", "c");
        var gone = new Peer(new NodeId(2), "c", "127.0.0.1", port);
        ClusterShape shape = new ClusterShape(peers, 1).withJoiner(gone).with(gone.id(), MembershipState.REMOVED);
        Optional<String> fingerprint =
                Optional.of(Credentials.fingerprintOf(drained.chain().getFirst()));
        NettyTransport transport = start(B, node);

        transport.revokeCertificatesBy(shape.withCertificates(each -> fingerprint.filter(_ -> each.equals(gone.id()))));
        assertThat(answerTo(tls(node, Optional.of(drained)))).contains("was revoked when");
        transport.revokeCertificatesBy(shape.withCertificates(each -> fingerprint.filter(_ -> !each.equals(B))));
        assertThat(start(A, drained).call(B, ECHO, new byte[1]).join()).hasSize(1);
    }

    /** All that the node sends before it hangs up. */
    private String answerTo(SocketFactory sockets) throws IOException {
        try (Socket socket = sockets.createSocket("127.0.0.1", peers.get(1).transportPort())) {
            socket.getOutputStream().write(hello());
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
        }
    }

    private static byte[] hello() {
        var outbox = new SendQueue();
        outbox.add(Message.control(Message.Kind.HELLO, new Hello(CLUSTER, A, B).toBytes()), new CompletableFuture<>());
        ByteBuf hello = Unpooled.buffer(outbox.nextBatchBytes());
        outbox.moveTo(hello);
        return ByteBufUtil.getBytes(hello);
    }

    private boolean isGreeted(SocketFactory sockets) throws IOException {
        try (Socket socket = sockets.createSocket("127.0.0.1", peers.get(1).transportPort())) {
            try {
                socket.getOutputStream().write(hello());
                return socket.getInputStream().readNBytes(SendQueue.HEADER_BYTES).length == SendQueue.HEADER_BYTES;
            } catch (IOException _) {
                return false;
            }
        }
    }

    private static SocketFactory tls(Credentials node, Optional<Credentials> own)
            throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        store.setCertificateEntry("authority", node.authorities().getFirst());
        if (own.isPresent()) {
            store.setKeyEntry(
                    "own", own.get().key(), new char[0], own.get().chain().toArray(X509Certificate[]::new));
        }
        var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, new char[0]);
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        var insistent = new InsistentKeys((X509KeyManager) keys.getKeyManagers()[0]);
        context.init(new KeyManager[] {insistent}, trust.getTrustManagers(), null);
        return context.getSocketFactory();
    }

    private Credentials credentials(String cluster, String node) throws IOException {
        return Credentials.read(new CredentialsFolder(folder.resolve(cluster)).issue(List.of(node)));
    }

    private NettyTransport start(NodeId node, Credentials credentials) {
        var transport = new NettyTransport(
                node, peers, "127.0.0.1", CLUSTER, () -> Founding.parse("known a"), Optional.of(credentials));
        started.add(transport);
        transport.serve(ECHO, (_, bytes) -> completedFuture(bytes));
        transport.start();
        return transport;
    }

    /** Shows its certificate even if the node has asked for one from another authority. */
    private record InsistentKeys(X509KeyManager keys) implements X509KeyManager {
        @Override
        public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
            return keys.chooseClientAlias(types, null, socket);
        }

        @Override
        public X509Certificate[] getCertificateChain(String alias) {
            return keys.getCertificateChain(alias);
        }

        @Override
        public PrivateKey getPrivateKey(String alias) {
            return keys.getPrivateKey(alias);
        }

        @Override
        public String[] getClientAliases(String type, Principal[] issuers) {
            return keys.getClientAliases(type, null);
        }

        @Override
        public String[] getServerAliases(String type, Principal[] issuers) {
            return keys.getServerAliases(type, issuers);
        }

        @Override
        public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
            return keys.chooseServerAlias(type, issuers, socket);
        }
    }
}
