package dev.shunt.pgwire;

import dev.shunt.database.Write;
import dev.shunt.pgwire.format.WireType;
import dev.shunt.pgwire.format.WireValues;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import dev.shunt.value.Type;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** The rows of a COPY FROM STDIN in PostgreSQL's binary format. */
final class BinaryCopyRows implements RowCursor {
    private static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);
    private static final int TRAILER = -1;
    private static final int NULL = -1;
    private static final long HEAP_PER_BYTE = 3;

    private final DataInputStream data;
    private final List<WireType> types;
    private boolean started;

    BinaryCopyRows(InputStream data, List<Type> types) {
        this.data = new DataInputStream(data);
        this.types = types.stream().map(WireType::of).toList();
    }

    @Override
    public Object[] next() {
        try {
            if (!started) {
                started = true;
                readHeader();
            }
            int count = data.readShort();
            if (count == TRAILER) {
                require(data.read() < 0, "received copy data after the end marker");
                return null;
            }
            require(count == types.size(), "a row has " + count + " fields, and not " + types.size());
            return readRow();
        } catch (EOFException _) {
            throw new SqlException(SqlState.BAD_COPY_FORMAT, "unexpected end of COPY data");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {}

    private void readHeader() throws IOException {
        require(Arrays.equals(data.readNBytes(SIGNATURE.length), SIGNATURE), "COPY file signature not recognized");
        require(data.readInt() >>> Short.SIZE == 0, "unrecognized critical flags in COPY file header");
        data.skipNBytes(data.readInt());
    }

    private Object[] readRow() throws IOException {
        var row = new Object[types.size()];
        long rowBytes = 0;
        for (int column = 0; column < row.length; column++) {
            int length = data.readInt();
            if (length != NULL) {
                rowBytes += length;
                require(length >= 0 && rowBytes <= Write.MAX_ROW_BYTES, "invalid field size");
                Supervision.hold(rowBytes > Supervision.LARGE_CHARACTERS ? HEAP_PER_BYTE * length : 0);
                var value = new byte[length];
                data.readFully(value);
                row[column] = WireValues.fromBinary(value, types.get(column));
            }
        }
        return row;
    }

    private static void require(boolean valid, String complaint) {
        if (!valid) {
            throw new SqlException(SqlState.BAD_COPY_FORMAT, complaint);
        }
    }
}
