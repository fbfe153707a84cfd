package dev.shunt.merge;

import dev.shunt.algebra.Grant;
import dev.shunt.algebra.Privilege;
import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.DefinitionText;
import dev.shunt.sql.text.GraphText;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Merges grants by {@link Right}: the live rights, with those that the author has added and without those taken away. A
 * statement that would give any other is replaced by ones that do not.
 *
 * <pre>
 * base    GRANT SELECT ON pay TO staff, contractor
 * live    GRANT SELECT ON pay TO staff
 * folder  GRANT SELECT ON pay TO staff, contractor, auditor
 * result  staff and auditor may read pay
 * </pre>
 */
public final class GrantMerge {
    private final GraphText live;
    private final GraphText folder;
    private final List<DefinitionEdit> requested;
    private final Set<Right> liveRights;
    private final Set<Right> added;
    private final Set<Right> removed;

    GrantMerge(GraphText live, GraphText folder, List<DefinitionEdit> requested) {
        this.live = live;
        this.folder = folder;
        this.requested = requested;
        Set<String> edited = requested.stream().map(DefinitionEdit::name).collect(Collectors.toSet());
        Set<Right> unedited = Right.in(folder, name -> !edited.contains(name));
        Set<Right> before = Right.before(requested);
        Set<Right> after = Right.after(requested);
        liveRights = Right.in(live, _ -> true);
        added = without(without(after, before), unedited);
        removed = without(without(before, after), unedited);
    }

    /** What two migrations must not both edit the grants for, as the later swap would bring its own statements whole. */
    public static List<String> subjectsOf(List<DefinitionEdit> edits) {
        return Stream.concat(Right.before(edits).stream(), Right.after(edits).stream())
                .map(right -> "the rights of %s on %s".formatted(right.grantee(), right.target()))
                .distinct()
                .toList();
    }

    public static boolean isOfAGrant(DefinitionEdit edit) {
        return Right.in(edit.name(), edit.sqlBefore().or(edit::sqlAfter))
                .findAny()
                .isPresent();
    }

    /** Whether each right that these edits of the base add is live, and none that they remove. */
    public static boolean areLive(List<DefinitionEdit> edits, List<SourceFile> base, GraphText live) {
        var merge = new GrantMerge(live, new GraphText(base), edits);
        return merge.gained().isEmpty() && Collections.disjoint(merge.removed, merge.liveRights);
    }

    /** The relations on which the folder revokes a right, and which it has though they are not live. They may have another name now. */
    List<String> revokedOnMissing() {
        return removed.stream()
                .filter(right -> !right.isOnSchema())
                .map(Right::target)
                .filter(name -> folder.get(name).isPresent() && live.get(name).isEmpty())
                .distinct()
                .sorted()
                .toList();
    }

    /** The rights that the folder revokes, and that would stay live under a later name of their relation. */
    List<Right> keptUnderAnotherName(Authorship authorship) {
        Set<Right> inFolder = Right.in(folder, _ -> true);
        Set<Right> gone = without(removed, liveRights);
        Stream<Right> remembered = gone.stream()
                .map(authorship::underLaterNames)
                .filter(later -> Collections.disjoint(later, inFolder))
                .flatMap(Set::stream);
        return Stream.concat(remembered, gone.stream().flatMap(right -> underPossibleNames(right, authorship)))
                .filter(right -> holds(right) && !inFolder.contains(right))
                .distinct()
                .toList();
    }

    /**
     * The same right on each live relation that its own may have become. Those are
     * the ones that the base lacks, if its own has changed since. A folder that has that change has the new name too.
     * If the migration that took the right away is remembered, only a right that it gave can be the same.
     */
    private Stream<Right> underPossibleNames(Right right, Authorship authorship) {
        String former = right.target();
        if (right.isOnSchema() || live.sqlOf(former).equals(sqlInBase(former))) {
            return Stream.empty();
        }
        boolean hasTheChange = folder.sqlOf(former).equals(live.sqlOf(former));
        Set<Right> successors = authorship
                .lastToRevoke(right)
                .map(past -> without(Right.after(past.edits()), Right.before(past.edits())))
                .orElse(liveRights);
        return successors.stream()
                .filter(other -> other.equals(right.on(other.target()))
                        && sqlInBase(other.target()).isEmpty()
                        && (!hasTheChange || folder.get(other.target()).isPresent()));
    }

    private Optional<String> sqlInBase(String name) {
        return requested.stream()
                .filter(edit -> edit.name().equals(name))
                .findFirst()
                .map(DefinitionEdit::sqlBefore)
                .orElseGet(() -> folder.sqlOf(name));
    }

    /** @param edits of the live graph, a whole statement at a time */
    List<DefinitionEdit> narrowed(List<DefinitionEdit> edits) {
        var texts = new LinkedHashMap<String, Optional<DefinitionText>>();
        edits.forEach(edit -> texts.put(edit.name(), edit.after()));
        live.names().forEach(name -> texts.putIfAbsent(name, live.get(name)));
        var given = new HashSet<Right>();
        var leftOut = new LinkedHashMap<DefinitionText, List<Right>>();
        for (var named : texts.entrySet()) {
            List<Right> rights = Right.in(named.getKey(), named.getValue().map(DefinitionText::sql))
                    .toList();
            if (rights.stream().allMatch(this::holds)) {
                given.addAll(rights);
            } else {
                leftOut.put(named.setValue(Optional.empty()).orElseThrow(), rights);
            }
        }
        // Each side may have kept a right only in a statement that the other has dropped.
        for (String name : folder.names()) {
            List<Right> kept = Right.in(name, folder.sqlOf(name))
                    .filter(liveRights::contains)
                    .toList();
            if (!kept.isEmpty()) {
                leftOut.putIfAbsent(folder.get(name).orElseThrow(), kept);
            }
        }
        leftOut.forEach((text, rights) -> {
            List<Right> owed = rights.stream()
                    .filter(right -> holds(right) && !given.contains(right))
                    .toList();
            given.addAll(owed);
            grantsOf(owed)
                    .forEach(grant -> texts.put(
                            grant.name(), Optional.of(new DefinitionText(text.path(), "", sqlOf(grant), ";\n"))));
        });
        return texts.entrySet().stream()
                .map(named -> new DefinitionEdit(named.getKey(), live.get(named.getKey()), named.getValue()))
                .filter(edit -> !edit.sqlBefore().equals(edit.sqlAfter()))
                .toList();
    }

    /** The rights that somebody else has revoked on a relation which the folder no longer has, and which it gives on a new one, as after a rename. */
    List<Right> revokedUnderAnotherName() {
        Set<Right> onNew = added.stream()
                .filter(right -> !right.isOnSchema() && live.get(right.target()).isEmpty())
                .map(right -> right.on(""))
                .collect(Collectors.toSet());
        return without(removed, liveRights).stream()
                .filter(right -> !right.isOnSchema()
                        && folder.get(right.target()).isEmpty()
                        && live.get(right.target()).isPresent()
                        && onNew.contains(right.on("")))
                .toList();
    }

    /** Those that are not live, and will be. */
    Set<Right> gained() {
        return without(added, liveRights);
    }

    private boolean holds(Right right) {
        return added.contains(right) || (liveRights.contains(right) && !removed.contains(right));
    }

    private static Set<Right> without(Set<Right> all, Set<Right> some) {
        return all.stream().filter(right -> !some.contains(right)).collect(Collectors.toSet());
    }

    /** One for each target and grantee. */
    private static Stream<Grant> grantsOf(List<Right> rights) {
        return rights.stream()
                .collect(Collectors.groupingBy(
                        right -> List.of(right.target(), right.grantee()), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(group -> {
                    Right first = group.getFirst();
                    List<String> target = List.of(first.target());
                    return new Grant(
                            group.stream().map(Right::privilege).toList(),
                            first.isOnSchema() ? List.of() : target,
                            first.isOnSchema() ? target : List.of(),
                            List.of(first.grantee()));
                });
    }

    private static String sqlOf(Grant grant) {
        String grantee = grant.grantees().getFirst();
        return "GRANT %s ON %s TO %s"
                .formatted(
                        grant.privileges().stream().map(Privilege::name).collect(Collectors.joining(", ")),
                        grant.schemas().isEmpty()
                                ? qualified(grant.relations().getFirst())
                                : "ALL TABLES IN SCHEMA "
                                        + quoted(grant.schemas().getFirst()),
                        grantee.equals(Grant.PUBLIC) ? "PUBLIC" : quoted(grantee));
    }

    private static String qualified(String relation) {
        return relation.startsWith(Grant.PUBLIC + ".")
                ? quoted(relation)
                : quoted(relation).replaceFirst("\\.", "\".\"");
    }

    private static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}
