package dev.shunt.transport;

import dev.shunt.security.tls.Credentials;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import java.io.UncheckedIOException;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;

/** Sets up each new connection, before any byte of the protocol crosses it. */
record Encryption(Consumer<Channel> dialled, Consumer<Channel> accepted) {
    static final Encryption NONE = new Encryption(_ -> {}, _ -> {});

    /**
     * Both ends must have a certificate from the cluster's authority. Addresses are not compared with it: every node is
     * trusted with everything, and may be moved or be behind a relay.
     */
    static Encryption mutualTls(Credentials credentials) {
        SslContext client = context(
                SslContextBuilder.forClient()
                        .keyManager(credentials.key(), credentials.chain())
                        .endpointIdentificationAlgorithm(null),
                credentials);
        SslContext server = context(
                SslContextBuilder.forServer(credentials.key(), credentials.chain())
                        .clientAuth(ClientAuth.REQUIRE),
                credentials);
        return new Encryption(channel -> secure(channel, client), channel -> secure(channel, server));
    }

    /** The fingerprint of the other end's, once something has been received from it. Empty in the clear. */
    static Optional<String> certificateOn(Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        try {
            return tls == null
                    ? Optional.empty()
                    : Optional.of(Credentials.fingerprintOf(
                            (X509Certificate) tls.engine().getSession().getPeerCertificates()[0]));
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static SslContext context(SslContextBuilder builder, Credentials credentials) {
        try {
            // -Dio.netty.handler.ssl.noOpenSsl=true picks the JDK's TLS, which needs no native code. Off, as with only
            // the quick compiler that took 83 to 115 CPU seconds for each GB, against 2.1 to 2.7. Turn it on only if
            // BoringSSL misbehaves. See journal/tls-provider.md.
            return builder.sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                    .protocols(SslProtocols.TLS_v1_3)
                    .trustManager(credentials.authorities())
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException("Cannot set up TLS between nodes", e);
        }
    }

    private static void secure(Channel channel, SslContext tls) {
        channel.pipeline().addFirst(new SslHandler(tls.newEngine(channel.alloc())) {
            /** Saying goodbye would keep a stuck connection alive beside its successor. Frames show a cut anyway. */
            @Override
            public void close(ChannelHandlerContext context, ChannelPromise promise) {
                var _ = context.close(promise);
            }
        });
    }
}
