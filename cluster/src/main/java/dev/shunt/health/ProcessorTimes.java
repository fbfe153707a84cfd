package dev.shunt.health;

import java.time.Duration;

/**
 * What the cores that a node may use have done so far, added up over them.
 *
 * @param busy running any program
 * @param own running this node
 * @param stolen waiting, with work to do, while the hypervisor ran another machine
 * @param arithmetic how long a fixed sum last took on a core that nothing interrupted, or zero before the first
 */
public record ProcessorTimes(Cores cores, Duration busy, Duration own, Duration stolen, Duration arithmetic) {
    /**
     * @param id equal for nodes that run on the same cores of one machine
     * @param quota how many of them the node may use at once
     */
    public record Cores(String id, int count, int quota) {}
}
