package dev.shunt.merge;

import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.change.Edits;
import dev.shunt.planner.Refusal;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.DefinitionText;
import dev.shunt.sql.text.GraphText;
import dev.shunt.value.SqlException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A three-way merge, one whole definition at a time: the base and the folder are in the edits, and the third is the live
 * graph. Two edits of one definition are never merged line by line, as nobody would have seen the result.
 *
 * <pre>
 * base  folder  live   result
 *  a      a      x     x: the colleague's change is kept
 *  a      b      a     b
 *  a      b      b     b: somebody has applied it already
 *  a      b      x     refused, or with overwrite, b
 * </pre>
 */
public final class Merge {
    private final GraphText live;
    private final Optional<GraphText> folder;
    private final Edits requested;
    private final Authorship authorship;
    /** Absent for a revert, which undoes whole statements that nobody has edited since. */
    private final Optional<GrantMerge> grants;
    /** Each starts from the live text, and changes it. */
    private final List<DefinitionEdit> edits = new ArrayList<>();

    /** The edited names whose live text the author is known to have seen. */
    private final Set<String> seen = new HashSet<>();

    /**
     * @param folder all of the author's definitions. A revert has none
     * @throws Refusal if somebody else has edited one of the same definitions
     */
    public Merge(GraphText live, Optional<GraphText> folder, Edits requested, Authorship authorship) {
        this.live = live;
        this.folder = folder;
        this.requested = requested;
        this.authorship = authorship;
        for (DefinitionEdit edit : requested.definitions()) {
            if (!live.sqlOf(edit.name()).equals(edit.sqlAfter())) {
                edits.add(new DefinitionEdit(edit.name(), live.get(edit.name()), edit.after()));
                if (requested.tracked() && startsFromLive(edit)) {
                    seen.add(edit.name());
                }
            }
        }
        grants = folder.map(own -> new GrantMerge(live, own, requested.definitions()));
        if (requested.tracked()) {
            grants.ifPresent(this::mergeRights);
        }
        folder.ifPresent(own -> edits.forEach(new MissingTables(live, own, requested, authorship)::requireNoneFor));
        List<DefinitionEdit> unseen = unseen();
        if (requested.spareUnseenChanges() && !unseen.isEmpty()) {
            throw new Refusal(conflicts().ofSameDefinitions(unseen));
        }
    }

    /** Two edits of one right cannot conflict, as it is only there or not. */
    private void mergeRights(GrantMerge merge) {
        if (!requested.overwrite()) {
            requireNoneRevoked(merge.revokedUnderAnotherName());
        }
        for (String relation : merge.revokedOnMissing()) {
            if (edits.stream().noneMatch(edit -> edit.name().equals(relation))) {
                throw new Refusal(conflicts().ofRevokingOnMissing(relation));
            }
        }
        List<Right> staying = merge.keptUnderAnotherName(authorship);
        if (!staying.isEmpty()) {
            throw new Refusal(conflicts().ofRevokingRenamed(staying));
        }
        List<DefinitionEdit> narrowed = merge.narrowed(edits);
        edits.clear();
        edits.addAll(narrowed);
        edits.stream().filter(GrantMerge::isOfAGrant).forEach(edit -> seen.add(edit.name()));
    }

    private void requireNoneRevoked(List<Right> revoked) {
        if (!revoked.isEmpty()) {
            throw new Refusal(conflicts().ofRevoked(revoked));
        }
    }

    /** The folder's own files if they define just the same, so that the cluster has them as they were written. */
    public List<SourceFile> sources() {
        return folder.filter(_ -> kept().isEmpty()).map(GraphText::files).orElseGet(() -> live.with(edits));
    }

    /** What becomes of the live definitions. */
    public List<DefinitionEdit> edits() {
        return List.copyOf(edits);
    }

    /** The definitions that stay as they are live, though the folder has another text, or none. */
    public List<String> kept() {
        var names = new TreeSet<String>();
        folder.ifPresent(own -> {
            live.editsTo(own).forEach(difference -> names.add(difference.name()));
            for (DefinitionEdit edit : edits) {
                if (edit.sqlAfter().equals(own.sqlOf(edit.name()))) {
                    names.remove(edit.name());
                } else {
                    names.add(edit.name());
                }
            }
        });
        return List.copyOf(names);
    }

    /** A sentence for each migration that this undoes, perhaps without its author knowing. */
    public List<String> undone() {
        return authorship.undoneBy(unseen());
    }

    /**
     * Edits that start from no base may only undo their author's own migrations, unless they are to overwrite.
     *
     * @throws Refusal if they would undo somebody else's
     */
    public void requireNoneUndoneBut(String author) {
        List<DefinitionEdit> undoing = requested.overwrite()
                ? List.of()
                : unseen().stream()
                        .filter(edit -> !createsTable(edit))
                        .filter(edit -> authorship
                                .colleaguesUndoneBy(edit, author, folder)
                                .isPresent())
                        .toList();
        if (!undoing.isEmpty()) {
            throw new Refusal(conflicts().ofUndoing(undoing, author));
        }
        if (!requested.tracked() && !requested.overwrite()) {
            grants.ifPresent(merge -> requireNoneRevoked(authorship.revokedByOthers(merge.gained(), author)));
        }
    }

    /**
     * Deals with an error in {@link #sources}. It returns only with overwrite, having given up the other people's changes
     * that are nearest to the error. Each call gives up more, and the folder alone is valid, so the calls come to an end.
     *
     * @throws SqlException if the error is the folder's own
     * @throws Refusal if the edits do not go together with somebody else's
     */
    public void resolve(SqlException error) {
        if (folder.isPresent() && kept().isEmpty()) {
            throw error;
        }
        folder.ifPresent(own -> new GraphReader().read(own.files()));
        var merged = new GraphText(sources());
        List<String> suspects = merged.definitionWith(error.getMessage())
                .map(broken -> nearestToOthersChanges(broken, merged))
                .orElse(List.of());
        if (!requested.overwrite() || folder.isEmpty() || suspects.isEmpty()) {
            throw new Refusal(conflicts().ofInvalidGraph(error, suspects));
        }
        edits.removeIf(edit -> suspects.contains(edit.name()));
        suspects.stream()
                .filter(name -> !live.sqlOf(name).equals(folder.get().sqlOf(name)))
                .forEach(name -> edits.add(
                        new DefinitionEdit(name, live.get(name), folder.get().get(name))));
    }

    /** Goes up from the broken definition, to the first level that has some which are not the author's. */
    private List<String> nearestToOthersChanges(String broken, GraphText merged) {
        Predicate<String> isOthers = folder.isPresent()
                ? kept()::contains
                : name -> edits.stream().noneMatch(edit -> edit.name().equals(name));
        var visited = new HashSet<>(List.of(broken));
        List<String> level = List.of(broken);
        while (!level.isEmpty() && level.stream().noneMatch(isOthers)) {
            level = level.stream()
                    .flatMap(name -> merged.inputsOf(name).stream())
                    .filter(visited::add)
                    .toList();
        }
        return level.stream().filter(isOthers).sorted(authorship.byLastEdit()).toList();
    }

    /** That does not undo a drop, as it brings no row back. */
    private boolean createsTable(DefinitionEdit edit) {
        return edit.before().isEmpty()
                && folder.filter(own -> own.isTable(edit.name())).isPresent();
    }

    private boolean startsFromLive(DefinitionEdit edit) {
        return live.sqlOf(edit.name()).equals(edit.sqlBefore())
                || startsFromRewordedTable(edit)
                || authorship
                        .lastToEdit(edit.name())
                        .filter(last -> requested.ownMigrations().contains(last.id()))
                        .isPresent();
    }

    /** A table that is only reworded makes no migration, so a base may have a wording that never went live. */
    private boolean startsFromRewordedTable(DefinitionEdit edit) {
        boolean wasLive = authorship
                .lastToEdit(edit.name())
                .flatMap(last -> last.editOf(edit.name()))
                .filter(last -> last.sqlBefore().equals(edit.sqlBefore()))
                .isPresent();
        if (wasLive || !live.isTable(edit.name())) {
            return false;
        }
        List<TableDefinition> base = tablesWith(edit.name(), edit.before());
        return !base.isEmpty() && base.equals(tablesWith(edit.name(), live.get(edit.name())));
    }

    /** A table of totals is bound together with the live one that it reads. */
    private List<TableDefinition> tablesWith(String name, Optional<DefinitionText> text) {
        Stream<DefinitionText> read = live.inputsOf(name).stream().flatMap(input -> live.get(input).stream());
        String sql = Stream.concat(read, text.stream()).map(DefinitionText::sql).collect(Collectors.joining("\n;"));
        try {
            return new GraphReader().read(List.of(new SourceFile(name, sql))).tables();
        } catch (SqlException noTable) {
            return List.of();
        }
    }

    private List<DefinitionEdit> unseen() {
        return edits.stream().filter(edit -> !seen.contains(edit.name())).toList();
    }

    private ConflictMessages conflicts() {
        return new ConflictMessages(live, folder, authorship);
    }
}
