package dev.shunt.pgwire;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.shunt.database.Database;
import dev.shunt.security.Logins;
import dev.shunt.security.tls.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a database over the PostgreSQL wire protocol. */
public final class SqlServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SqlServer.class);
    private static final int FEWEST_BY_DEFAULT = 500;
    private static final int MOST_BY_DEFAULT = 5_000;
    /** The buffers of so many take about a fifth of the heap, which the pool sets aside for them. */
    private static final long HEAP_PER_CONNECTION = 512 << 10;
    /** As many again may be logging in, and half of the files are left to the rest of the node. */
    private static final int FILES_PER_CONNECTION = 4;

    private static final Duration WATCH_INTERVAL = Duration.ofMillis(500);
    private static final Duration ACCEPT_BACKOFF = Duration.ofMillis(100);

    /** A virtual thread is woken through two others. Beyond so many connections, its small stack matters more. */
    private static final int MOST_PLATFORM_THREADS = 32;

    private final Semaphore platformThreads = new Semaphore(MOST_PLATFORM_THREADS);
    private final InetSocketAddress address;
    private final int maxConnections;
    private final Reception reception;
    private final OpenConnections roster;
    private ServerSocket listener;

    /** With credentials, clients must use TLS. Port 0 takes any free port. */
    public SqlServer(
            Database database,
            Logins logins,
            Optional<Credentials> credentials,
            InetSocketAddress address,
            int maxConnections) {
        this.address = address;
        this.maxConnections = maxConnections;
        this.roster = new OpenConnections(maxConnections);
        this.reception = new Reception(database, logins, credentials, roster);
    }

    /** As many as such a heap, and this process's file descriptors, have room for. */
    public static int defaultMaxConnections(long heapBytes) {
        long files = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
        return Math.clamp(
                Math.min(heapBytes / HEAP_PER_CONNECTION, files / FILES_PER_CONNECTION),
                FEWEST_BY_DEFAULT,
                MOST_BY_DEFAULT);
    }

    /** Returns once the port is open. Throws {@link UncheckedIOException} if it cannot be had. */
    public void start() {
        try {
            listener = new ServerSocket();
            listener.setReuseAddress(true);
            listener.bind(address, Math.max(maxConnections, FEWEST_BY_DEFAULT));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot listen on " + address, e);
        }
        Thread.ofPlatform().daemon().name("sql-listener").start(this::acceptAll);
        Thread.ofPlatform().daemon().name("sql-watcher").start(this::watchClients);
    }

    public int port() {
        return listener.getLocalPort();
    }

    /** Drops every connection, which rolls back its open transaction. */
    @Override
    public void close() {
        try {
            if (listener != null) {
                listener.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            roster.close();
        }
    }

    /** On a thread of its own, as queries that compute can keep all the virtual ones waiting. */
    private void watchClients() {
        while (!listener.isClosed()) {
            LockSupport.parkNanos(WATCH_INTERVAL.toNanos());
            roster.cancelAbandoned();
        }
    }

    private void startThreadFor(Socket socket) {
        String name = "sql-" + socket.getPort();
        if (platformThreads.tryAcquire()) {
            Thread.ofPlatform().daemon().name(name).start(() -> {
                try {
                    serve(socket);
                } finally {
                    platformThreads.release();
                }
            });
        } else {
            Thread.ofVirtual().name(name).start(() -> serve(socket));
        }
    }

    private void acceptAll() {
        while (!listener.isClosed()) {
            try {
                Socket socket = listener.accept();
                if (roster.arrive(socket)) {
                    startThreadFor(socket);
                } else {
                    socket.close();
                }
            } catch (IOException e) {
                if (!listener.isClosed()) {
                    LOG.warn("Cannot accept a SQL connection", e);
                    LockSupport.parkNanos(ACCEPT_BACKOFF.toNanos());
                }
            }
        }
    }

    private void serve(Socket socket) {
        try (socket) {
            reception.serve(socket);
        } catch (IOException | UncheckedIOException e) {
            LOG.debug("A SQL connection was lost", e);
        } catch (RuntimeException | StackOverflowError e) {
            // Left to the thread, it would stop the node, and a stranger may have caused it.
            LOG.error("A SQL connection failed unexpectedly", e);
        } finally {
            roster.leave(socket);
        }
    }
}
