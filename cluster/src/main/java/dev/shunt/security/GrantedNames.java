package dev.shunt.security;

import dev.shunt.algebra.Grant;
import dev.shunt.algebra.SourceFile;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.SourceError;
import java.util.stream.Stream;

/** Finds the grantees in a graph's text. */
public final class GrantedNames {
    private GrantedNames() {}

    public static Stream<String> in(Stream<SourceFile> files) {
        return files.map(SourceFile::text)
                .distinct()
                .flatMap(GrantedNames::grantsIn)
                .flatMap(grant -> grant.grantees().stream());
    }

    private static Stream<Grant> grantsIn(String text) {
        try {
            return DefinitionParser.parse(text).stream()
                    .flatMap(definition -> definition instanceof Definition.Granting granting
                            ? Stream.of(granting.grant())
                            : Stream.empty());
        } catch (SourceError _) {
            // Such a file never goes live, and must not keep a user from being dropped.
            return Stream.empty();
        }
    }
}
