package dev.shunt.planner;

import dev.shunt.algebra.Renaming;
import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Catalog.Writable;
import dev.shunt.sql.parse.RenamingComments;
import java.util.ArrayList;
import java.util.List;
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
        }
        return RenamingComments.write(earlier.sources(), renamings);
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
