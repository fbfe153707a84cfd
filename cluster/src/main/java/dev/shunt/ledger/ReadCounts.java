package dev.shunt.ledger;

import java.util.Map;

/**
 * Divides the rows that a migration has read by what a failover would do to them. A checkpoint can be cut while a range is open, and then
 * holds nothing of that range.
 *
 * @param allByFill every row that an epoch has reported, in any generation
 * @param keptByFill the rows that are known to be in saved ranges and attached backfills
 * @param openByFill the rows that may be in a range that is not saved
 */
public record ReadCounts(Map<Integer, Long> allByFill, Map<Integer, Long> keptByFill, Map<Integer, Long> openByFill) {}
