package dev.shunt.operator.join;

import dev.shunt.value.vector.Vector;

/** Finds longs that come in any order among sorted ones. Any threads may search it. */
sealed interface LongDirectory permits BitmapDirectory, TagDirectory {
    /** There must be at least one. */
    static LongDirectory of(long[] sorted, int size) {
        BitmapDirectory dense = BitmapDirectory.ofDense(sorted, size);
        return dense == null ? new TagDirectory(sorted, size) : dense;
    }

    /** For each wanted key, the first row that has it, or -1. */
    int[] find(Vector.Longs wanted, int count);

    long heapBytes();
}
