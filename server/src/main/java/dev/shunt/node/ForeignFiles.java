package dev.shunt.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A node moves and deletes what it finds under common names, such as {@code log} and {@code scratch}. So it shares no folder. */
final class ForeignFiles {
    private static final Set<String> IDENTITY = Set.of("identity", "founding", "founding.copy");
    private static final Set<String> LEFT_BY_A_RUN = Set.of("lock", "trail", "canary");

    /** Hidden files and logs, which a node never touches, and what a first start writes before it has an identity. */
    private static final Pattern HARMLESS = Pattern.compile(
            "\\..*|lost\\+found|.*\\.log(\\.1)?|nohup\\.out|lock|pid|out-of-memory|(pid|founding)\\.next");

    private static final int MOST_NAMED = 5;

    private ForeignFiles() {}

    /** Throws unless the folder is missing, empty, or some node's. It writes nothing. */
    static void refuseIn(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            return;
        }
        List<String> names;
        try (Stream<Path> entries = Files.list(folder)) {
            names = entries.map(entry -> entry.getFileName().toString())
                    .sorted()
                    .toList();
        }
        List<String> foreign = names.stream()
                .filter(HARMLESS.asMatchPredicate().negate())
                .limit(MOST_NAMED)
                .toList();
        if (!foreign.isEmpty() && !areOfANode(names)) {
            throw new IOException(("%s is not empty, and is no node's folder: it has %s. Nothing was changed."
                            + " Give --dir a folder of the node's own, such as %s.")
                    .formatted(folder, String.join(", ", foreign), folder.resolve("shunt")));
        }
    }

    /** One such name may be chance. Their contents do not count, as a node mends damage to those. */
    private static boolean areOfANode(List<String> names) {
        long identities = names.stream().filter(IDENTITY::contains).count();
        return identities + names.stream().filter(LEFT_BY_A_RUN::contains).count() > 1
                || (identities > 0 && names.contains("shards"));
    }
}
