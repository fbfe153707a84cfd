package dev.shunt.coordinator.command;

import dev.shunt.algebra.Grant;
import dev.shunt.algebra.SourceFile;
import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.Step;
import dev.shunt.security.GrantedNames;
import dev.shunt.security.Users;
import java.util.Optional;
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
        Stream<String> queued =
                GrantedNames.in(journal.queue().entries().stream().flatMap(Grantees::textsOf));
        return Stream.concat(planned.flatMap(grant -> grant.grantees().stream()), queued)
                .collect(Collectors.toSet());
    }

    /**
     * The step that comes before {@link Users#ALL_DROPPED_NAMES_LEVEL}, if one is needed. Until then, any grantee without an account
     * may be one whose drop was not recorded. A restore has yet to bring its accounts, and sees to its own names.
     */
    static Optional<Step> countUnknownAsDropped(ClusterState state) {
        Users next = state.users().withUnknownAsDropped(in(state.journal()));
        return next.equals(state.users()) || state.isInRestore()
                ? Optional.empty()
                : Optional.of(new Step.ChangeUsers(next));
    }

    /** A revert has only its edits. */
    static Stream<SourceFile> textsOf(QueuedMigration entry) {
        return Stream.concat(
                entry.request().sources().stream(),
                entry.request().edits().stream()
                        .flatMap(edits -> edits.definitions().stream())
                        .flatMap(edit -> edit.fileAfter().stream()));
    }
}
