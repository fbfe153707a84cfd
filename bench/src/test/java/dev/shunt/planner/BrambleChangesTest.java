package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.TableChange;
import dev.shunt.change.TableChange.Action;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class BrambleChangesTest {
    private static final Path FOLDER = Path.of("examples/bramble");

    @Test
    void noChangeIsDearerThanItsArgumentAllows() throws IOException {
        Workload workload = Workload.read(FOLDER, 0, 1);
        var planner = new Planner();
        Plan plan = planner.plan(GraphVersion.EMPTY, workload.graph(), PlannerRig.USUAL, 1);
        var dearer = new ArrayList<String>();
        for (Workload.Change change : workload.changes()) {
            plan = planner.plan(plan.next(), change.graph(), PlannerRig.USUAL, plan.nextFreeNumber());
            if (exceeds(plan, FOLDER.resolve("changes/" + change.name() + "/change.json"))) {
                dearer.add(change.name());
            }
        }
        assertThat(dearer).isEmpty();
    }

    static boolean exceeds(Plan plan, Path file) throws IOException {
        JsonNode limits = new ObjectMapper().readTree(file.toFile());
        var dearest = ChangeClass.valueOf(limits.get("class").asText().toUpperCase(Locale.ROOT));
        List<TableChange> worked = plan.tables().stream()
                .filter(table -> table.changeClass() != ChangeClass.METADATA)
                .toList();
        return worked.size() > limits.get("max_worked").asInt()
                || worked.stream()
                        .anyMatch(table -> table.action() != Action.CREATE
                                && table.changeClass().compareTo(dearest) > 0);
    }
}
