package dev.shunt.query.spill;

import dev.shunt.query.operator.Cursors;
import dev.shunt.query.operator.Interrupts;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.ChainedCursor;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One input's rows, set aside in parts. They share one file, which is made only when a part has filled a block. */
final class Partitions implements AutoCloseable {
    static final int COUNT = 64;
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int RESERVATION_BYTES = 4 << 20;

    private record Block(long position, int length) {}

    private static final class Part {
        final ByteWriter open = new ByteWriter();
        final List<Block> written = new ArrayList<>();
        long rows;
    }

    private final SpillSpace space;
    private final List<Part> parts = Stream.generate(Part::new).limit(COUNT).toList();
    private FileChannel file;
    private long end;
    private long reserved;

    Partitions(SpillSpace space) {
        this.space = space;
    }

    void add(long hash, Object[] row) {
        Part part = parts.get(Math.floorMod(hash, COUNT));
        RowCodec.writeRow(part.open, row);
        part.rows++;
        if (part.open.size() >= BLOCK_BYTES) {
            part.written.add(write(ByteBuffer.wrap(part.open.array(), 0, part.open.size())));
            part.open.reset();
        }
    }

    long rows(int part) {
        return parts.get(part).rows;
    }

    RowCursor read(int number) {
        Part part = parts.get(number);
        int written = part.written.size();
        return new ChainedCursor<>(
                IntStream.rangeClosed(0, written).boxed().toList(),
                block -> rowsIn(block < written ? read(part.written.get(block)) : part.open.toByteArray()));
    }

    @Override
    public void close() {
        space.release(reserved);
        reserved = 0;
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw failed(e);
        }
    }

    private Block write(ByteBuffer bytes) {
        var block = new Block(end, bytes.remaining());
        try {
            file = file == null ? space.open() : file;
            while (reserved < end + block.length) {
                space.take(RESERVATION_BYTES);
                reserved += RESERVATION_BYTES;
            }
            while (bytes.hasRemaining()) {
                end += file.write(bytes, end);
            }
            return block;
        } catch (IOException e) {
            throw failed(e);
        }
    }

    private byte[] read(Block block) {
        ByteBuffer bytes = ByteBuffer.allocate(block.length);
        try {
            while (bytes.hasRemaining()) {
                if (file.read(bytes, block.position + bytes.position()) < 0) {
                    throw new EOFException();
                }
            }
            return bytes.array();
        } catch (IOException e) {
            throw failed(e);
        }
    }

    private static RowCursor rowsIn(byte[] bytes) {
        var reader = new ByteReader(bytes);
        return Cursors.of(() -> reader.hasRemaining() ? RowCodec.readRow(reader) : null, List.of());
    }

    /** Cancelling a query interrupts its thread, which closes the file. */
    private static SqlException failed(IOException cause) {
        Interrupts.check();
        return new SqlException(SqlState.DISK_FULL, "rows could not be set aside on this node's disk: " + cause);
    }
}
