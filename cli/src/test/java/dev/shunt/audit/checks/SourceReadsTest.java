package dev.shunt.audit.checks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.audit.history.Call;
import dev.shunt.audit.history.Event;
import dev.shunt.audit.history.History;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shows that the checks of a source can fail. */
class SourceReadsTest {
    private static final long SECOND = History.SECOND;

    @Test
    void honestReadsPass() {
        assertThat(broken(
                        read(2, 1, "fresh", 0, "one"),
                        read(30, 1, "source stopped", 0, "one"),
                        read(31, 1, "fresh", 22, "one")))
                .isEmpty();
    }

    @Test
    void partOfATransactionIsFound() {
        assertThat(broken(read(2, 1, "fresh", 0, "two"))).containsExactly(Violation.Promise.SOURCE_ROWS);
    }

    @Test
    void aLagThatIsTooSmallIsFound() {
        assertThat(broken(read(30, 1, "fresh", 5, "one"))).containsExactly(Violation.Promise.SOURCE_FRESHNESS);
    }

    @Test
    void aStepBackIsFound() {
        assertThat(broken(read(11, 2, "fresh", 0, "two"), read(12, 1, "source copying", 0, "one")))
                .containsExactly(Violation.Promise.NEVER_BACKWARDS);
    }

    /** The origin writes at 1 s and 10 s, and the last read has both. */
    private static List<Violation.Promise> broken(Event... reads) {
        var events = new ArrayList<>(List.of(reads));
        events.add(new Event.Run(0, 1, 0, 60 * SECOND));
        events.add(new Event.OriginWrite(1, SECOND, "one"));
        events.add(new Event.OriginWrite(2, 10 * SECOND, "two"));
        events.add(read(60, 2, "fresh", 0, "two"));
        var findings = new Findings();
        new SourceReads(new History(events), findings).check();
        return findings.all().stream().map(Violation::promise).toList();
    }

    private static Event read(int second, int seq, String state, int lagSeconds, String digest) {
        var call = new Call(0, 0, second * SECOND, second * SECOND + 1, Call.Outcome.DONE, "", "");
        return new Event.SourceRead(call, state, lagSeconds * SECOND, seq, List.of(digest), second == 60);
    }
}
