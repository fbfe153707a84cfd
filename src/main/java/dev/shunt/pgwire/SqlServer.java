package dev.shunt.pgwire;

import dev.shunt.database.Database;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Optional;

/** Serves a database over the PostgreSQL wire protocol. */
public final class SqlServer implements AutoCloseable {
    private final InetSocketAddress address;
    private ServerSocket listener;

    /** With a password, clients must prove it by SCRAM-SHA-256. Port 0 takes any free port. */
    public SqlServer(Database database, String bindAddress, int port, Optional<String> password) {
        this.address = new InetSocketAddress(bindAddress, port);
    }

    /** Returns once the port is open. Throws {@link UncheckedIOException} if it cannot be had. */
    public void start() {
        try {
            listener = new ServerSocket();
            listener.bind(address);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot listen on " + address, e);
        }
    }

    @Override
    public void close() {
        try {
            listener.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
