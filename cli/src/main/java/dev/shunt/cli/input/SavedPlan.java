package dev.shunt.cli.input;

import dev.shunt.admin.Json;
import dev.shunt.admin.MigrationApi.Explanation;
import dev.shunt.admin.MigrationApi.PlanRequest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * What {@code plan --out} writes: the plan as it was shown, and all the SQL, so that later edits do not leak into it.
 *
 * @param shuntPlan the format's number, which also tells this file from any other
 * @param baseFile where the folder that it was made from has its base, which takes the edits if it is still there
 */
public record SavedPlan(int shuntPlan, Explanation plan, PlanRequest request, Optional<String> baseFile) {
    private static final int FORMAT = 2;
    private static final int BYTES_OF_HEAD = 64;

    public static void write(Path file, Explanation plan, PlanRequest request, Optional<Path> baseFile)
            throws IOException {
        Files.writeString(
                file,
                Json.writeIndented(new SavedPlan(
                                FORMAT,
                                plan,
                                request,
                                baseFile.map(path -> path.toAbsolutePath().toString())))
                        + "\n");
    }

    /** Empty if the path is something else. */
    public static Optional<SavedPlan> at(Path path) throws IOException {
        if (!Files.isRegularFile(path) || !head(path).contains("\"shunt_plan\"")) {
            return Optional.empty();
        }
        SavedPlan saved = Json.read(Files.readString(path), SavedPlan.class);
        if (saved.shuntPlan != FORMAT) {
            throw new IOException(path + " was saved by another version of Shunt. Plan again.");
        }
        return Optional.of(saved);
    }

    private static String head(Path file) throws IOException {
        try (InputStream bytes = Files.newInputStream(file)) {
            return new String(bytes.readNBytes(BYTES_OF_HEAD), StandardCharsets.UTF_8);
        }
    }
}
