package dev.shunt.planner;

import dev.shunt.algebra.Renaming;
import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Catalog.Writable;
import dev.shunt.sql.parse.RenamingComments;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the sources that lead back to an earlier version. */
public final class Reversal {
    private Reversal() {}

    /**
     * That version's own, with a "renamed from" comment at each table and column that has had another name since. This
     * is no guess: a table keeps its store, and a column its first slot, and no other is ever given either. Its own
     * comments are marked as done.
     */
    public static List<SourceFile> sources(GraphVersion live, GraphVersion earlier) {
        var renamings = new ArrayList<Renaming>();
        for (Writable then : earlier.catalog().tables().values()) {
            live.catalog().tables().values().stream()
                    .filter(now -> now.store().id().equals(then.store().id()))
                    .forEach(now -> renamings.addAll(between(now, then)));
            Optional.ofNullable(live.catalog().tables().get(then.definition().name()))
                    .filter(now -> !now.store().id().equals(then.store().id()))
                    .ifPresent(now -> renamings.addAll(betweenCopies(now, then, live.sources())));
        }
        List<Renaming> back = movesBack(live, earlier);
        if (!back.isEmpty()) {
            List<Renaming> written = RenamingComments.movesIn(earlier.sources());
            back.stream().filter(move -> !written.contains(move)).forEach(renamings::add);
        }
        return RenamingComments.write(earlier.sources(), renamings);
    }

    /** A table that has been split off since is merged again, and one that has been merged away is split off. */
    private static List<Renaming> movesBack(GraphVersion live, GraphVersion earlier) {
        Map<String, Writable> now = live.catalog().tables();
        Map<String, Writable> then = earlier.catalog().tables();
        if (now.keySet().equals(then.keySet())) {
            return List.of();
        }
        var back = new ArrayList<Renaming>();
        for (Renaming move : RenamingComments.movesIn(live.sources())) {
            boolean isSplit = move.kind() == Renaming.Kind.SPLIT;
            boolean isSince = isSplit ? !then.containsKey(move.table()) : !now.containsKey(move.formerName());
            if (isSince && then.containsKey(move.formerName())) {
                back.add(new Renaming(
                        move.formerName(),
                        Optional.empty(),
                        move.table(),
                        isSplit ? Renaming.Kind.MERGED : Renaming.Kind.SPLIT));
            }
        }
        return back;
    }

    /** A copy has new slots, but a comment that leads from a column of then to one of now is the one that the planner followed. */
    private static List<Renaming> betweenCopies(Writable now, Writable then, List<SourceFile> liveSources) {
        Collection<String> has = now.namesByFirstSlot().values();
        Collection<String> had = then.namesByFirstSlot().values();
        return RenamingComments.ofColumnsIn(liveSources, now.definition().name()).stream()
                .filter(comment -> had.contains(comment.formerName()) && !has.contains(comment.formerName()))
                .map(comment -> new Renaming(
                        comment.table(),
                        Optional.of(comment.formerName()),
                        comment.column().orElseThrow()))
                .toList();
    }

    private static List<Renaming> between(Writable now, Writable then) {
        var renamings = new ArrayList<Renaming>();
        String table = then.definition().name();
        if (!now.definition().name().equals(table)) {
            renamings.add(new Renaming(table, Optional.empty(), now.definition().name()));
        }
        then.namesByFirstSlot()
                .forEach((slot, name) -> Optional.ofNullable(
                                now.namesByFirstSlot().get(slot))
                        .filter(liveName -> !liveName.equals(name))
                        .ifPresent(liveName -> renamings.add(new Renaming(table, Optional.of(name), liveName))));
        return renamings;
    }
}
