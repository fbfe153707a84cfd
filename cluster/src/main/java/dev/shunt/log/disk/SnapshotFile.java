package dev.shunt.log.disk;

import dev.shunt.log.trust.LogPosition;
import dev.shunt.trace.files.DiskQueue;
import dev.shunt.trace.files.FlushedAsItGrows;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * A file that holds a checksum of the rest, the last entry's position, the voters at that point and then the state.
 *
 * @param voters the last of the entries that set the voters
 */
public record SnapshotFile(Path path, LogPosition last, LogEntryProto voters) {
    private static final int BUFFER_BYTES = 256 << 10;

    public interface Content {
        void writeTo(OutputStream output) throws IOException;
    }

    static void write(Path path, LogPosition last, LogEntryProto voters, Content state) throws IOException {
        try (var file = new FileOutputStream(path.toFile())) {
            FileChannel channel = file.getChannel().position(Integer.BYTES);
            var checksum = new CRC32C();
            var checked = new CheckedOutputStream(new FlushedAsItGrows(file, DiskQueue.OF_NODE), checksum);
            var output = new DataOutputStream(new BufferedOutputStream(checked, BUFFER_BYTES)) {
                @Override
                public void close() {
                    // The content may close what it is given, but the checksum has yet to be written.
                }
            };
            output.writeLong(last.term());
            output.writeLong(last.index());
            voters.writeDelimitedTo(output);
            state.writeTo(output);
            output.flush();
            channel.write(ByteBuffer.allocate(Integer.BYTES).putInt(0, (int) checksum.getValue()), 0);
        }
    }

    /** Reads the whole file. Empty if it is damaged. */
    public static Optional<SnapshotFile> verify(Path path) throws IOException {
        try (DataInputStream input = open(path)) {
            int expected = input.readInt();
            var checksum = new CRC32C();
            new CheckedInputStream(input, checksum).transferTo(OutputStream.nullOutputStream());
            if (expected != (int) checksum.getValue()) {
                return Optional.empty();
            }
            try (DataInputStream again = open(path)) {
                return Optional.of(readHeader(path, again));
            }
        } catch (EOFException _) {
            return Optional.empty();
        }
    }

    public InputStream openState() throws IOException {
        DataInputStream input = open(path);
        readHeader(path, input);
        return input;
    }

    private static SnapshotFile readHeader(Path path, DataInputStream input) throws IOException {
        input.skipNBytes(Integer.BYTES);
        var last = new LogPosition(input.readLong(), input.readLong());
        return new SnapshotFile(path, last, LogEntryProto.parseDelimitedFrom(input));
    }

    private static DataInputStream open(Path path) throws IOException {
        return new DataInputStream(new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES));
    }
}
