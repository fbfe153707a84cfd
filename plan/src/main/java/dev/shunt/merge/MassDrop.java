package dev.shunt.merge;

import dev.shunt.dataflow.Catalog;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Refusal;
import dev.shunt.planner.explain.ViewDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Refuses to drop most of a large graph, which is what applying the wrong folder does.
 *
 * <p>Two kinds of view do not count. One that only has a new name is still there. One that reads a base table which is
 * dropped cannot stay, and dropping the table has taken a flag already.
 */
public final class MassDrop {
    private static final int MOST_VIEWS_WITHOUT_A_FLAG = 20;

    private final GraphVersion live;
    private final GraphVersion next;
    private final Map<String, Boolean> losesItsTable = new HashMap<>();

    private MassDrop(GraphVersion live, GraphVersion next) {
        this.live = live;
        this.next = next;
    }

    /** @throws Refusal if over twenty views go, and they are over half of all */
    public static void check(GraphVersion live, GraphVersion next) {
        List<String> dropped = new MassDrop(live, next).droppedViews();
        if (dropped.size() > MOST_VIEWS_WITHOUT_A_FLAG
                && 2 * dropped.size() > live.views().size()) {
            throw new Refusal(
                    "This would drop %d of the %d live views: %s.\nNothing was changed. Is it the right folder? If so, pass --allow-mass-drop."
                            .formatted(dropped.size(), live.views().size(), Authorship.some(dropped)));
        }
    }

    private List<String> droppedViews() {
        List<ViewDigest> created = next.views().entrySet().stream()
                .filter(view -> !live.views().containsKey(view.getKey()))
                .map(Map.Entry::getValue)
                .toList();
        return live.views().keySet().stream()
                .filter(name -> !next.views().containsKey(name) && !losesItsTable(name))
                .filter(name -> created.stream()
                        .noneMatch(view -> holdsTheSame(view, live.views().get(name))))
                .sorted()
                .toList();
    }

    private static boolean holdsTheSame(ViewDigest one, ViewDigest other) {
        return one.rows().equals(other.rows()) && one.columns().equals(other.columns());
    }

    private boolean losesItsTable(String name) {
        if (!losesItsTable.containsKey(name)) {
            Catalog.Writable table = live.catalog().tables().get(name);
            boolean loses = table == null
                    ? live.views().get(name).inputs().stream().anyMatch(this::losesItsTable)
                    : next.catalog().counterpartOf(table).isEmpty();
            losesItsTable.put(name, loses);
        }
        return losesItsTable.get(name);
    }
}
