package dev.shunt.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.admin.Json;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class RepeatsTest {
    @Test
    void aFillTellsAGroupsLowerBlockFromWhatIsSentAgain() {
        List<Integer> commits = List.of(19, 1_000_001, 20, 1_000_002, 21);
        var repeats = new Repeats(Repeats.Mark.NONE, true);
        var taken = new ArrayList<Integer>();

        for (int number : List.of(19, 1_000_001, 20, 1_000_001, 20, 1_000_002, 20, 1_000_002, 21)) {
            String gtid = "aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa:" + number;
            var logged = new Change.Logged(gtid, LogPoint.ofCommit(gtid), 1, 1);
            JsonNode payload = Json.read(
                    "{\"source\": {\"gtid\": \"%s\", \"ts_ms\": %d}}".formatted(gtid, 1 + commits.indexOf(number)),
                    JsonNode.class);
            var change = new Change(
                    new ConsumerRecord<>("t", 0, 0, new byte[1], new byte[0]),
                    new Documents.Document(MissingNode.getInstance(), payload),
                    logged);
            if (!repeats.isOneThatHasLanded(change, logged)) {
                repeats.add(change, logged, _ -> true);
                taken.add(number);
            }
        }

        assertThat(taken).isEqualTo(commits);
    }
}
