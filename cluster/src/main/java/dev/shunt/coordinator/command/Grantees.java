package dev.shunt.coordinator.command;

import dev.shunt.algebra.Grant;
import dev.shunt.algebra.SourceFile;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.sql.parse.DefinitionParser;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.SourceError;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the names that have grants, or will once the running, held and queued migrations have gone live. */
final class Grantees {
    private Grantees() {}

    static Set<String> in(Journal journal) {
        Stream<Grant> planned = Stream.concat(
                        Stream.of(journal.live()),
                        journal.running().stream().map(running -> running.plan().next()))
                .flatMap(version -> version.catalog().grants().byName().values().stream());
        Stream<Grant> queued = journal.queue().entries().stream()
                .flatMap(entry -> sourcesOf(entry, journal).stream())
                .map(SourceFile::text)
                .distinct()
                .flatMap(Grantees::grantsIn);
        return Stream.concat(planned, queued)
                .flatMap(grant -> grant.grantees().stream())
                .collect(Collectors.toSet());
    }

    private static List<SourceFile> sourcesOf(QueuedMigration entry, Journal journal) {
        return entry.submission().revert()
                ? journal.revertSources().orElse(List.of())
                : entry.request().sources();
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
