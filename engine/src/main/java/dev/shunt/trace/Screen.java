package dev.shunt.trace;

import java.util.BitSet;

/**
 * What the index of a run knows of some neighbouring blocks.
 *
 * @param excluded those, counted from the first, which surely have no row within a reader's bounds
 */
record Screen(int firstBlock, int untilBlock, BitSet excluded) {
    /** The first from one of its blocks on that is not excluded, or else {@link #untilBlock}. */
    int next(int block) {
        return Math.min(untilBlock, firstBlock + excluded.nextClearBit(block - firstBlock));
    }
}
