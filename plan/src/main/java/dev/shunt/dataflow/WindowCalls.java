package dev.shunt.dataflow;

import dev.shunt.algebra.WindowCall;
import java.util.List;

/**
 * What a {@link Store.Ranking} computes in place of a rank. Each argument is a constant or a column of the fed row.
 *
 * @param peerKeys how many of the order's keys were written in SQL, and say which rows are peers. The rest break ties
 */
public record WindowCalls(int peerKeys, List<WindowCall> calls) {}
