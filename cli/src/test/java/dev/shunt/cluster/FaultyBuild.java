package dev.shunt.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * This release with two planted bugs. While a file exists, {@code reverse} gives its argument as it is, so that wrong rows are
 * stored. And the planner reads {@link #MISREAD} as {@code + 1}, so that its plan is wrong. A coordinator
 * that finds the file {@link #crashTrigger} takes it, and dies as it begins to compare views on real keys. The next
 * one then needs a second longer, as a cold one may.
 */
final class FaultyBuild {
    static final String MISREAD = "/* misread */";

    private FaultyBuild() {}

    static Path crashTrigger(Path trigger) {
        return trigger.resolveSibling("crash");
    }

    /** While it exists, the next comparison on real keys takes it, and a second longer. */
    static Path slowTrigger(Path trigger) {
        return Path.of(crashTrigger(trigger) + ".cold");
    }

    /** Gives its launcher. */
    static Path buildIn(Path home, Path trigger) throws IOException {
        Path classes = Files.createDirectories(home.resolve("classes"));
        String function = plant(
                "sql/src/main/java/dev/shunt/expression/Function.java",
                "new StringBuilder(text).reverse()",
                "new java.io.File(\"%s\").exists() ? text : ".formatted(trigger) + "new StringBuilder(text).reverse()",
                home);
        String planner = plant(
                "plan/src/main/java/dev/shunt/planner/Planner.java",
                "reader.read(desired, meter)",
                "reader.read(desired.stream().map(file -> new SourceFile(file.path(), file.text().replace(\"%s\", \"+ 1\"))).toList(), meter)"
                        .formatted(MISREAD),
                home);
        String check = plant(
                "cluster/src/main/java/dev/shunt/coordinator/migration/SpotCheckRun.java",
                "comparison.apply(view)",
                """
                ((Callable<SpotCheck.Outcome>) () -> {
                    var cold = new java.io.File("%1$s.cold");
                    if (new java.io.File("%1$s").renameTo(cold)) Runtime.getRuntime().halt(1);
                    if (cold.delete()) Thread.sleep(1000);
                    return comparison.apply(view);
                }).call()""".formatted(crashTrigger(trigger)),
                home);
        String[] arguments = {
            "-proc:none",
            "-d",
            classes.toString(),
            "-cp",
            System.getProperty("java.class.path"),
            function,
            planner,
            check
        };
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments))
                .isZero();

        // The classes in this jar hide those in lib.
        try (FileSystem jar =
                        FileSystems.newFileSystem(Files.copy(Path.of("target/shunt.jar"), home.resolve("shunt.jar")));
                Stream<Path> compiled = Files.walk(classes).skip(1)) {
            for (Path file : compiled.toList()) {
                Path entry = jar.getPath("/" + classes.relativize(file));
                if (Files.notExists(entry)) {
                    Files.copy(file, entry);
                }
            }
        }
        for (Path shared : new Path[] {Path.of("target/lib"), Path.of("scripts")}) {
            Files.createSymbolicLink(home.resolve(shared.getFileName()), shared.toAbsolutePath());
        }
        return Files.copy(Path.of("shunt"), home.resolve("shunt"), StandardCopyOption.COPY_ATTRIBUTES);
    }

    private static String plant(String source, String right, String wrong, Path home) throws IOException {
        String text = Files.readString(Path.of(source));
        assertThat(text).containsOnlyOnce(right);
        return Files.writeString(home.resolve(Path.of(source).getFileName()), text.replace(right, wrong))
                .toString();
    }
}
