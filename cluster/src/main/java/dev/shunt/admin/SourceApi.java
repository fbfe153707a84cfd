package dev.shunt.admin;

import dev.shunt.algebra.SourceFile;
import dev.shunt.security.Role;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Declares the change feeds from and to other systems. */
public interface SourceApi {
    String UPGRADE_FIRST = "Sources and sinks cannot be changed until the upgrade has finished. Nothing was changed."
            + " Start all nodes with the new release, and end any hold with shunt upgrade --finish.";

    /** Finds the edits for a {@link MigrationApi.PlanRequest}. It changes nothing. */
    Procedure<MergeDeclarations, MergedDeclarations> MERGE_DECLARATIONS =
            new Procedure<>("merge_declarations", Role.MIGRATE, MergeDeclarations.class, MergedDeclarations.class);

    /** Asks the origins, and fails if a source would stop. For admins, as it reaches any address. */
    Procedure<CheckDeclarations, SourceChanges> CHECK_DECLARATIONS =
            new Procedure<>("check_declarations", Role.ADMIN, CheckDeclarations.class, SourceChanges.class);

    /** As {@link #DECLARE_SOURCES}, but always a dry run. */
    Procedure<DeclareSources, SourceChanges> PLAN_SOURCES =
            new Procedure<>("plan_sources", Role.MIGRATE, DeclareSources.class, SourceChanges.class);

    /** Only at feature level 4, whose migrations cannot carry declarations. For admins, since it can have a node send any secret anywhere. */
    Procedure<DeclareSources, SourceChanges> DECLARE_SOURCES =
            new Procedure<>("declare_sources", Role.ADMIN, DeclareSources.class, SourceChanges.class);

    /** A dry run that also asks the origins, and fails if a source would stop. For admins, as it reaches any address. */
    Procedure<CheckSources, SourceChanges> CHECK_SOURCES =
            new Procedure<>("check_sources", Role.ADMIN, CheckSources.class, SourceChanges.class);

    /** As {@link #CHECK_SOURCES}, but always of the sources that are declared now. */
    Procedure<CheckSources, SourceChanges> CHECK_FOLLOWED_TABLES =
            new Procedure<>("check_followed_tables", Role.MIGRATE, CheckSources.class, SourceChanges.class);

    /** Makes the source forget its position. */
    Procedure<ResetSource, SourceChanges> RESET_SOURCE =
            new Procedure<>("reset_source", Role.ADMIN, ResetSource.class, SourceChanges.class);

    /** Has the sink make its topic equal to its view, whatever the topic holds. */
    Procedure<ResetSource, SourceChanges> RESET_SINK =
            new Procedure<>("reset_sink", Role.ADMIN, ResetSource.class, SourceChanges.class);

    /**
     * @param base the {@link Declarations#fingerprints} that the folder was edited from. Without one, {@code wanted} replaces all
     * @param baseIsUnknown whether the folder has a base that does not list its declarations
     * @param ownMigrations those that the same folder started and has not seen end
     */
    @Since(5)
    record MergeDeclarations(
            Declarations wanted,
            Optional<Map<String, String>> base,
            boolean baseIsUnknown,
            List<Long> ownMigrations,
            boolean overwrite,
            String author) {}

    /** Holds a problem, or the edits and the labels of what stays as it is live, though the folder differs. */
    @Since(5)
    record MergedDeclarations(Optional<Problem> problem, List<DeclarationEdit> edits, List<String> keeps) {
        public static final MergedDeclarations NONE = new MergedDeclarations(Optional.empty(), List.of(), List.of());

        public static MergedDeclarations of(Problem problem) {
            return new MergedDeclarations(Optional.of(problem), List.of(), List.of());
        }
    }

    /** {@code definitions} are to replace or join the live ones. */
    @Since(5)
    record CheckDeclarations(List<DeclarationEdit> edits, List<SourceFile> definitions) {}

    /** All the sources that there are to be, and all the sinks unless those are to stay. A dry run only says what would change. */
    record DeclareSources(Map<String, SourceSpec> sources, Optional<Map<String, SinkSpec>> sinks, boolean dryRun) {
        public DeclareSources(Map<String, SourceSpec> sources, boolean dryRun) {
            this(sources, Optional.empty(), dryRun);
        }
    }

    /** {@code definitions} are to replace or join the live ones. Without {@code sources} or {@code sinks}, those stay as they are. */
    record CheckSources(
            Optional<Map<String, SourceSpec>> sources,
            Optional<Map<String, SinkSpec>> sinks,
            List<SourceFile> definitions) {
        public CheckSources(Optional<Map<String, SourceSpec>> sources, List<SourceFile> definitions) {
            this(sources, Optional.empty(), definitions);
        }
    }

    record ResetSource(String name) {}

    /** A sentence for each change. */
    record SourceChanges(List<String> changes) {}
}
