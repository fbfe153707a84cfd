package dev.shunt.sinks;

/** Writes some columns of a view's rows, as a record's key or its value. */
sealed interface Rows permits JsonRows, AvroRows {
    /** The view's columns are the row's last. */
    byte[] of(Object[] row);

    /** Whether rows that differ in these columns never give the same bytes. */
    boolean keepsValuesApart();

    /** False for bytes of another format or schema, which a consumer may decode to the same values as some of its own. */
    boolean mayHaveWritten(byte[] bytes);

    /** For people, of bytes that it has written. */
    String show(byte[] bytes);
}
