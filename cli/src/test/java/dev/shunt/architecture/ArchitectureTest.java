package dev.shunt.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import dev.shunt.testing.MainClasses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Holds the code to the table of packages in ARCHITECTURE.md, which therefore cannot go stale. */
class ArchitectureTest {
    private static final String ROOT = "dev.shunt.";
    private static final Pattern NAME = Pattern.compile("`(\\w+)`");
    private static final JavaClasses CLASSES = MainClasses.ALL;

    @Test
    void packagesUseOnlyThoseBelowThem() throws IOException {
        Map<String, Integer> lines = documentedLines();
        assertThat(CLASSES.stream().map(ArchitectureTest::partOf).collect(Collectors.toSet()))
                .isEqualTo(lines.keySet());

        List<String> upward = CLASSES.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> use.getTargetClass().getPackageName().startsWith(ROOT))
                .filter(use -> !partOf(use.getOriginClass()).equals(partOf(use.getTargetClass())))
                .filter(use -> lines.get(partOf(use.getOriginClass())) >= lines.get(partOf(use.getTargetClass())))
                .map(use -> use.getOriginClass().getName() + " uses "
                        + use.getTargetClass().getName())
                .distinct()
                .toList();
        assertThat(upward).isEmpty();
    }

    @Test
    void eachLibraryStaysBehindOnePackage() {
        assertThat(usersOf("org.apache.ratis")).containsOnly("log", "upgrade");
        assertThat(usersOf("io.netty")).containsOnly("transport", "console");
        assertThat(usersOf("org.eclipse.elk")).containsOnly("console");
        assertThat(usersOf("io.prometheus")).containsOnly("console");
        assertThat(usersOf("org.rocksdb")).containsOnly("upgrade");
        assertThat(usersOf("org.apache.kafka")).containsOnly("sources", "sinks");
        assertThat(usersOf("org.apache.avro")).containsOnly("sources");
        assertThat(usersOf("org.bouncycastle")).containsOnly("security");
        assertThat(usersOf("picocli")).containsOnly("cli");
    }

    /** The live formats change, and what released builds stored does not. */
    @Test
    void theReaderOfReleasedFoldersUsesOnlyFrozenCodecs() {
        String reader = ROOT + "upgrade.released";
        assertThat(CLASSES.stream()
                        .filter(type -> type.getPackageName().equals(reader))
                        .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                        .map(use -> use.getTargetClass().getBaseComponentType())
                        .filter(type -> type.getPackageName().startsWith(ROOT))
                        .filter(type -> !type.getPackageName().equals(reader))
                        .map(JavaClass::getSimpleName))
                .isSubsetOf("KeyCodec", "RowCodec", "ByteReader", "Partitioner", "Date", "Timestamp");
    }

    private static Set<String> usersOf(String library) {
        return CLASSES.stream()
                .filter(type -> type.getDirectDependenciesFromSelf().stream()
                        .anyMatch(use -> use.getTargetClass().getPackageName().startsWith(library)))
                .map(ArchitectureTest::partOf)
                .collect(Collectors.toSet());
    }

    private static Map<String, Integer> documentedLines() throws IOException {
        List<String> rows = Files.readAllLines(Path.of("ARCHITECTURE.md")).stream()
                .dropWhile(line -> !line.equals("## Modules"))
                .filter(line -> line.contains("| `"))
                .toList();
        var lines = new HashMap<String, Integer>();
        for (String row : rows) {
            NAME.matcher(row.split("\\|", -1)[2])
                    .results()
                    .forEach(name -> lines.put(name.group(1), rows.indexOf(row)));
        }
        return lines;
    }

    private static String partOf(JavaClass type) {
        return type.getPackageName().substring(ROOT.length()).replaceFirst("\\..*", "");
    }
}
