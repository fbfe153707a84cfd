package dev.shunt.planner.layout;

import dev.shunt.value.Type;
import java.util.List;

/**
 * Some rows under a key, as a live store has them or a join asks for them, described so that an edit above changes little.
 *
 * @param rows is the same after most edits of filters and joins
 * @param sources the tables and other views' stores that the rows come from, and the view's own stores in between
 */
public record LiveSide(Likeness rows, Sources sources, List<Key> key) {
    public record Key(long outline, Type.Kind family, Provenance values) {}

    public record Join(LiveSide left, LiveSide right) {}

    public record Groups(LiveSide keys, int partitionWidth) {}

    /** A view's joins, indexes and groups. Those behind other views' groups and rankings are left out. */
    public record Layout(List<Join> joins, List<LiveSide> indexes, List<Groups> groups) {
        public static final Layout NONE = new Layout(List.of(), List.of(), List.of());
    }
}
