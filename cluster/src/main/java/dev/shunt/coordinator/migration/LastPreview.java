package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Journal;
import java.time.Duration;
import java.util.Optional;

/** Keeps what a person was just shown, so that confirming it takes no second plan. Safe from any thread. */
final class LastPreview {
    private static final Duration HOLDS_FOR = Duration.ofSeconds(30);

    /** All that a plan depends on. Whatever alters the live version also alters one of the numbers. */
    private record Question(long version, long lastMigration, int firstFreeNumber, PlanRequest request) {
        static Question of(Journal journal, PlanRequest request) {
            return new Question(journal.live().number(), journal.lastMigration(), journal.firstFreeNumber(), request);
        }
    }

    private record Preview(Question question, Duration at, Admission.Admitted answer) {}

    private final LeaderTerm term;
    private volatile Optional<Preview> last = Optional.empty();

    LastPreview(LeaderTerm term) {
        this.term = term;
    }

    void keep(Journal journal, PlanRequest request, Admission answer) {
        if (answer instanceof Admission.Admitted admitted && journal.running().isEmpty()) {
            last = Optional.of(
                    new Preview(Question.of(journal, request), term.loop().now(), admitted));
        }
    }

    /** Present if it answered this very question a moment ago. It is forgotten either way. */
    Optional<Admission.Admitted> take(Journal journal, PlanRequest request) {
        Optional<Preview> taken = last;
        last = Optional.empty();
        return taken.filter(preview -> term.loop().since(preview.at).compareTo(HOLDS_FOR) < 0
                        && preview.question.equals(Question.of(journal, request)))
                .map(Preview::answer);
    }
}
