package dev.shunt.value;

/** Reserves memory for the parts that one text is taken apart into. They may take fifty times what the text does. */
public final class PartCounter {
    private static final int PARTS_AT_ONCE = 1 << 13;
    private static final int BYTES_PER_PART = 64;

    private int parts;

    /** Call it before making each. */
    public void count() {
        if (++parts % PARTS_AT_ONCE == 0) {
            Supervision.reserve((long) PARTS_AT_ONCE * BYTES_PER_PART);
        }
    }
}
