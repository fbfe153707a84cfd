package dev.shunt.admin;

import dev.shunt.algebra.SourceFile;
import dev.shunt.security.Role;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Declares the change feeds from and to other systems. */
public interface SourceApi {
    /** As {@link #DECLARE_SOURCES}, but always a dry run. */
    Procedure<DeclareSources, SourceChanges> PLAN_SOURCES =
            new Procedure<>("plan_sources", Role.MIGRATE, DeclareSources.class, SourceChanges.class);

    /** Only for admins, since it can have a node send any secret anywhere. */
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
