import dev.shunt.security.tls.Credentials;
import dev.shunt.security.tls.CredentialsFolder;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.NettyTransport;

/**
 * Both ends of the real transport in one process. Arguments: "plain" or "tls", and a port. The JDK's TLS is chosen by
 * -Dio.netty.handler.ssl.noOpenSsl=true. Run it as a source file, with target/shunt.jar and target/lib/* as class path.
 */
void main(String[] arguments) throws Exception {
    var a = new NodeId(0);
    var b = new NodeId(1);
    int port = Integer.parseInt(arguments[1]);
    var peers = List.of(new Peer(a, "a", "127.0.0.1", port), new Peer(b, "b", "127.0.0.1", port + 1));
    Optional<Credentials> credentials = arguments[0].equals("plain")
            ? Optional.empty()
            : Optional.of(Credentials.read(new CredentialsFolder(Files.createTempDirectory("tls")).issue(List.of("a"))));
    var sink = new Endpoint<>("sink", byte[].class, Void.class);
    var os = (com.sun.management.OperatingSystemMXBean) java.lang.management.ManagementFactory.getOperatingSystemMXBean();
    try (var from = new NettyTransport(a, peers, "127.0.0.1", new UUID(1, 1), credentials);
            var to = new NettyTransport(b, peers, "127.0.0.1", new UUID(1, 1), credentials)) {
        to.serve(sink, (_, _) -> CompletableFuture.completedFuture(null));
        to.start();
        from.start();
        from.call(b, sink, new byte[1]).join();
        var body = new byte[1 << 20];
        for (String phase : List.of("first 15 s", "next 15 s")) {
            long start = System.nanoTime();
            long cpu = os.getProcessCpuTime();
            long megabytes = 0;
            for (; System.nanoTime() - start < 15e9; megabytes += 8) {
                Stream.generate(() -> from.call(b, sink, body)).limit(8).toList().forEach(CompletableFuture::join);
            }
            System.out.printf(
                    "%s: %.0f MB/s, %.2f CPU s/GB; ",
                    phase,
                    megabytes * 1e9 / (System.nanoTime() - start),
                    (os.getProcessCpuTime() - cpu) / 1e9 * 1024 / megabytes);
        }
        System.out.println();
    }
}
