package dev.shunt.planner;

import dev.shunt.change.TableChange;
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
public record Rebuild(List<String> views, Map<StoreId, StoreId> images, Plan restoration) {
    /** Reports keep it, and are known by it. */
    static final String REASON = "its old copy stops, and says that it is catching up, while the new is built";

    /** Whether these are the tables of a plan that stops views. Their class does not tell, as views that were set aside have it too. */
    public static boolean isListedIn(List<TableChange> tables) {
        return tables.stream().anyMatch(table -> table.reason().equals(REASON));
    }
}
