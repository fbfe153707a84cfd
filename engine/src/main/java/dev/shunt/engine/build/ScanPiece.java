package dev.shunt.engine.build;

import dev.shunt.batch.PositionRange;

/**
 * The part of a scan that one thread reads.
 *
 * @param rows about how many it has at most
 */
public record ScanPiece(PositionRange keys, long rows) {}
