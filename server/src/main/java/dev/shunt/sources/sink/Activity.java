package dev.shunt.sources.sink;

import dev.shunt.admin.SourceStatus;
import java.util.Optional;

/** The part of a source's status that only its reader knows. */
public record Activity(SourceStatus.State state, String detail, Optional<Long> lag) {}
