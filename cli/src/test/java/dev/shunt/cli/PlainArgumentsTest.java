package dev.shunt.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.cli.change.ApplyCommand;
import dev.shunt.client.ClusterUrl;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class PlainArgumentsTest {
    @Test
    void whateverItTakesPicocliReadsAlike() {
        var words = new ArrayList<>(picocli().getCommandSpec().optionsMap().keySet());
        words.addAll(List.of("--", "--help", "--ye", "--window=5m", "@file", "-ym", "true", "'a b'", "${HOME}", ""));
        List<String> values = List.of("graph", "5m", "postgresql://ann@a:1,b:2/shunt");
        var random = new Random(1);
        int taken = 0;
        for (int draw = 0; draw < 3_000; draw++) {
            List<String> arguments = random.ints(random.nextInt(6), 0, 2 * words.size())
                    .mapToObj(index -> index < words.size() ? words.get(index) : values.get(index % values.size()))
                    .toList();
            Optional<ApplyCommand> plain = PlainArguments.parse(new ApplyCommand(), arguments);
            if (plain.isPresent()) {
                taken++;
                CommandLine full = picocli();
                full.parseArgs(arguments.toArray(String[]::new));
                assertThat(plain.get())
                        .as("%s", arguments)
                        .usingRecursiveComparison()
                        .withEqualsForType(Path::equals, Path.class)
                        .isEqualTo(full.getCommand());
            }
        }
        assertThat(taken).isGreaterThan(200);
    }

    private static CommandLine picocli() {
        return new CommandLine(new ApplyCommand()).registerConverter(ClusterUrl.class, ClusterUrl::parse);
    }
}
