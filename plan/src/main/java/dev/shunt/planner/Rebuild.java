package dev.shunt.planner;

import dev.shunt.dataflow.StoreId;
import java.util.List;
import java.util.Map;

/**
 * What a transition stops. The shards must enter it at one recorded point, as that is where these views then stand.
 *
 * @param images for each store that the views read and that stays fresh for others, the fork that they read instead
 * @param restoration the way back: it fills anew the stores that stopped, and leads to the old definitions over them.
 *     The views stand where they stopped until it is swapped in
 */
public record Rebuild(List<String> views, Map<StoreId, StoreId> images, Plan restoration) {}
