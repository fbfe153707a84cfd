package dev.shunt.value.vector;

import dev.shunt.value.ByteWriter;

/** Rows that are held by column, in memory or packed. */
public interface Columns {
    Object get(int column, int row);

    /** Writes a value as {@link dev.shunt.value.KeyCodec} does. */
    void writeKey(int column, int row, ByteWriter out);

    /** Writes a value as {@link dev.shunt.value.RowCodec} does. */
    void write(int column, int row, ByteWriter out);
}
