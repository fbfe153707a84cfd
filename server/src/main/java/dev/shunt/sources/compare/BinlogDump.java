package dev.shunt.sources.compare;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.function.Consumer;
import org.mariadb.jdbc.client.Completion;
import org.mariadb.jdbc.client.Context;
import org.mariadb.jdbc.client.ReadableByteBuf;
import org.mariadb.jdbc.client.socket.Reader;
import org.mariadb.jdbc.client.socket.Writer;
import org.mariadb.jdbc.client.util.ClosableLock;
import org.mariadb.jdbc.export.ExceptionFactory;
import org.mariadb.jdbc.message.ClientMessage;
import org.mariadb.jdbc.message.server.ErrorPacket;

/** The bytes of MySQL's binary log from some place on, as a replica gets them. It goes through the driver, for its TLS and logins. */
final class BinlogDump implements AutoCloseable {
    static final int MOST_EVENT_BYTES = 16 << 20;

    private static final int COM_BINLOG_DUMP = 0x12;

    /** By its heartbeats the server finds within a second that this has been closed. */
    private static final String SETTINGS = """
            SET @master_binlog_checksum = @@global.binlog_checksum, @source_binlog_checksum = @@global.binlog_checksum,
                @master_heartbeat_period = 1000000000, @source_heartbeat_period = 1000000000, @mariadb_slave_capability = 4""";

    private final org.mariadb.jdbc.Connection connection;
    private Reader packets;

    /** It takes the connection over. The server ends any other dump of the same {@code replica}. */
    BinlogDump(Connection fresh, BinlogPlace from, int replica) throws SQLException {
        connection = fresh.unwrap(org.mariadb.jdbc.Connection.class);
        try (Statement statement = connection.createStatement()) {
            statement.execute(SETTINGS);
            connection.getClient().execute(new Request(from, replica), false);
        } catch (SQLException e) {
            close();
            throw e;
        }
        packets.setMaxAllowedPacket(MOST_EVENT_BYTES);
    }

    /** The next event, with its header. It waits for one. */
    byte[] next() throws IOException {
        byte[] packet = packets.readPacket(false);
        if (packet.length == 0 || packet[0] != 0) {
            throw new IOException("the server has ended its log");
        }
        return Arrays.copyOfRange(packet, 1, packet.length);
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException _) {
            // It was lost already.
        }
    }

    private final class Request implements ClientMessage {
        private final BinlogPlace from;
        private final int replica;

        Request(BinlogPlace from, int replica) {
            this.from = from;
            this.replica = replica;
        }

        @Override
        public int encode(Writer writer, Context context) throws IOException {
            writer.initPacket();
            writer.writeByte(COM_BINLOG_DUMP);
            writer.writeInt((int) from.offset());
            writer.writeShort((short) 0);
            writer.writeInt(replica);
            writer.writeBytes(from.file().getBytes(StandardCharsets.UTF_8));
            writer.flush();
            return 1;
        }

        /** The first reply is a refusal, or an event that only names the file. */
        @Override
        public Completion readPacket(
                org.mariadb.jdbc.Statement statement,
                int fetchSize,
                long maxRows,
                int concurrency,
                int type,
                boolean closesOnCompletion,
                Reader reader,
                Writer writer,
                Context context,
                ExceptionFactory errors,
                ClosableLock lock,
                boolean isTraced,
                ClientMessage message,
                Consumer<String> redirection)
                throws IOException, SQLException {
            packets = reader;
            var reply = new ReadableByteBuf(reader.readPacket(false));
            if (reply.getByte() != 0) {
                var refusal = new ErrorPacket(reply, context);
                throw new SQLException(refusal.getMessage(), refusal.getSqlState(), refusal.getErrorCode());
            }
            return new Completion() {};
        }
    }
}
