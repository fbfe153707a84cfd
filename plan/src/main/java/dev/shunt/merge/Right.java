package dev.shunt.merge;

import dev.shunt.algebra.Grant;
import dev.shunt.algebra.Privilege;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One privilege of one grantee, on one relation or on a schema. A {@code GRANT} is a set of these. */
record Right(Privilege privilege, String target, boolean isOnSchema, String grantee) {
    static Stream<Right> in(Grant grant) {
        boolean onSchemas = !grant.schemas().isEmpty();
        return (onSchemas ? grant.schemas() : grant.relations())
                .stream()
                        .flatMap(target -> grant.grantees().stream()
                                .flatMap(grantee -> grant.privileges().stream()
                                        .map(privilege -> new Right(privilege, target, onSchemas, grantee))));
    }

    /** None unless the definition of that name is a grant. */
    static Stream<Right> in(String name, Optional<String> sql) {
        return sql.filter(_ -> name.startsWith("grant ")).stream()
                .flatMap(text -> DefinitionParser.parse(text).stream())
                .flatMap(definition ->
                        definition instanceof Definition.Granting granting ? in(granting.grant()) : Stream.empty());
    }

    static Set<Right> in(GraphText graph, Predicate<String> names) {
        return graph.names().stream()
                .filter(names)
                .flatMap(name -> in(name, graph.sqlOf(name)))
                .collect(Collectors.toSet());
    }

    static Set<Right> before(List<DefinitionEdit> edits) {
        return edits.stream().flatMap(edit -> in(edit.name(), edit.sqlBefore())).collect(Collectors.toSet());
    }

    static Set<Right> after(List<DefinitionEdit> edits) {
        return before(edits.stream().map(DefinitionEdit::reversed).toList());
    }

    Right on(String relation) {
        return new Right(privilege, relation, false, grantee);
    }

    boolean isOnAny(Set<String> relations) {
        return !isOnSchema && relations.contains(target);
    }

    boolean hasTargetOf(Right other) {
        return isOnSchema == other.isOnSchema && target.equals(other.target);
    }

    /** Such as "SELECT on pay to ann". */
    String inWords() {
        return "%s on %s%s to %s".formatted(privilege, isOnSchema ? "schema " : "", target, grantee);
    }
}
