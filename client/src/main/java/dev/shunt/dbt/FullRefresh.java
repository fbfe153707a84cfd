package dev.shunt.dbt;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Refuses a model whose SQL may be that of an incremental run. A manifest does not say how it was compiled, but the
 * {@code run_results.json} of the same run does. Without that, the SQL itself has to show it.
 *
 * @param wasAskedFor whether the run is known to have had {@code --full-refresh}
 */
record FullRefresh(Macros macros, boolean wasAskedFor) {
    private static final Set<String> NEVER_INCREMENTAL = Set.of("view", "table", "materialized_view");

    static FullRefresh of(JsonNode manifest, Path manifestFile) {
        return new FullRefresh(new Macros(manifest.path("macros")), wasAskedFor(manifest, manifestFile));
    }

    private static boolean wasAskedFor(JsonNode manifest, Path manifestFile) {
        try {
            JsonNode results = new ObjectMapper()
                    .readTree(manifestFile.resolveSibling("run_results.json").toFile());
            JsonNode run = manifest.at("/metadata/invocation_id");
            return run.isTextual()
                    && run.equals(results.at("/metadata/invocation_id"))
                    && results.at("/args/full_refresh").asBoolean();
        } catch (IOException missingOrUnreadable) {
            return false;
        }
    }

    /** For a manifest that is only compared with, and never goes live. */
    FullRefresh assumed() {
        return new FullRefresh(macros, true);
    }

    void requireOf(ManifestNode model, String sql) {
        String ephemerals = model.json()
                .path("extra_ctes")
                .valueStream()
                .map(cte -> cte.path("sql").asText())
                .collect(Collectors.joining("\n"));
        var branch = new IncrementalBranch(
                model.text("raw_code") + "\n" + ephemerals, macros.calledBy(model), sql, model.qualifiedName());
        if (branch.isCompiledIn()) {
            throw new IllegalArgumentException(
                    model.label()
                            + " was compiled with its is_incremental() branch, so its view would lack the older rows. Run dbt compile --full-refresh, without full_refresh: false in the model's config.");
        }
        if (!NEVER_INCREMENTAL.contains(model.config("materialized").asText())
                && !model.config("full_refresh").asBoolean(wasAskedFor)
                && !branch.isLeftOut()) {
            throw new IllegalArgumentException(
                    model.label()
                            + " may have been compiled with is_incremental() true, and its view would then lack the older rows. Run dbt compile --full-refresh,"
                            + " without full_refresh: false in the model's config, and keep that run's run_results.json beside the manifest.");
        }
    }
}
