package dev.shunt.protocol;

import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.Map;
import java.util.SortedSet;

/**
 * The shards that a node may come to lead.
 *
 * @param due those that it should lead, once it has read them
 * @param standby those that it would take if their leaders were lost
 * @param leaders of all those of which it has a replica
 */
public record Prospects(SortedSet<ShardId> due, SortedSet<ShardId> standby, Map<ShardId, NodeId> leaders) {}
