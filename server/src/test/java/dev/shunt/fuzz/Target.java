package dev.shunt.fuzz;

import dev.shunt.pgwire.WireFuzzer;
import dev.shunt.transport.NodeFuzzer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What {@code scripts/fuzz} can attack. Seeds are made by code, so that they follow the formats as those change. */
@SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
public enum Target {
    WIRE(WireFuzzer::fuzzerTestOneInput, WireFuzzer::seeds),
    SQL(SqlFuzzer::fuzzerTestOneInput, SqlFuzzer::seeds),
    NODE(NodeFuzzer::fuzzerTestOneInput, NodeFuzzer::seeds);

    private final Consumer<byte[]> fuzzer;
    private final Supplier<List<byte[]>> seeds;

    Target(Consumer<byte[]> fuzzer, Supplier<List<byte[]>> seeds) {
        this.fuzzer = fuzzer;
        this.seeds = seeds;
    }

    /** Takes a target's name and a folder, and writes its seeds there. */
    public static void main(String[] arguments) throws IOException {
        List<byte[]> inputs = valueOf(arguments[0].toUpperCase(Locale.ROOT)).seeds();
        for (int i = 0; i < inputs.size(); i++) {
            Files.write(Path.of(arguments[1], "seed-" + i), inputs.get(i));
        }
    }

    void run(byte[] input) {
        fuzzer.accept(input);
    }

    List<byte[]> seeds() {
        return seeds.get();
    }

    /** Inputs that once broke it. */
    List<Path> findings() throws IOException {
        try (Stream<Path> files =
                Files.list(Path.of("server/src/test/resources/fuzz", name().toLowerCase(Locale.ROOT)))) {
            return files.sorted().toList();
        }
    }
}
