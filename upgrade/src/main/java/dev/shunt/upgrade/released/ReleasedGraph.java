package dev.shunt.upgrade.released;

import java.util.List;

/**
 * One version of the graph.
 *
 * @param tables also those that Shunt added, such as the clock's {@code shunt.ticks}
 */
public record ReleasedGraph(long number, List<SqlFile> sources, List<ReleasedTable> tables) {
    public record SqlFile(String path, String text) {}
}
