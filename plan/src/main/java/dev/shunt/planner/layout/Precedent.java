package dev.shunt.planner.layout;

import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.wiring.ForeignKey;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Tells what is stored already, which it would be a waste to lay out anew. */
public interface Precedent {
    record LiveIndex(StoreId store, IndexedRows rows, List<Identity> columns) {}

    record LiveJoin(Likeness left, Likeness right) {}

    record LiveGroups(Identity id, List<Identity> columns) {}

    /** Of the edges that the live view of that name depends on, if there is one. */
    LiveRoots rootsBehind(String view);

    /** Of all live views' edges. */
    LiveRoots roots();

    List<LiveGroups> groupsOf(Rows rows);

    /** Those that the live view of that name depends on, if there is one. */
    List<LiveGroups> groupsServing(String view);

    Optional<GroupKey> keyOf(Atom.Group group);

    /** The live indexes that have the same {@link Likeness#outline}. */
    List<LiveIndex> indexesLike(IndexedRows rows);

    /** The joins that the live view of that name depends on, if there is one. */
    Set<LiveJoin> joinsBehind(String view);

    /** Whether one of those is a join on a range, with {@link JoinSpans}. */
    boolean seeksBehind(String view);

    /** Whether the live view of that name, if there is one, depends on the store. */
    boolean serves(StoreId store, String view);

    /** {@link LiveSide.Layout#NONE} if there is no live view of that name. */
    LiveSide.Layout layoutOf(String view);

    /** For each live index of rows that have this outline, the outlines of its key. */
    List<List<Long>> keysOfIndexes(long rows);

    /** The view for which the live store of that identity is kept. */
    Optional<String> ownerOf(Identity store);

    /** From 0 to 1. Columns that the live joins equate have a little in common. */
    double similarity(Provenance one, Provenance other);

    boolean hasIndexes();

    boolean hasDemand(ForeignKey key);

    /** Whether lookups are made from an index of the host's rows by that key. */
    boolean isMovedTo(ForeignKey key);

    /** Whether a live ranking is this one, or differs only in what a patch can change. */
    boolean hasRankingLike(Identity ranking);

    boolean holds(Identity rows);
}
