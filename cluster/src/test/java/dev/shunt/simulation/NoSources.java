package dev.shunt.simulation;

import dev.shunt.admin.Backup;
import dev.shunt.admin.ClusterTime;
import dev.shunt.admin.ColumnFill;
import dev.shunt.admin.DeclarationEdit;
import dev.shunt.admin.ExpiryApi;
import dev.shunt.admin.FirstCopy;
import dev.shunt.admin.HeldRows;
import dev.shunt.admin.SourceApi;
import dev.shunt.admin.SourceHost;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.StatusApi;
import dev.shunt.database.SourceOffset;
import dev.shunt.database.StaleTable;
import dev.shunt.database.UncopiedTable;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.OriginSpeed;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Sources run on real threads against real servers, so a simulated cluster has none. */
final class NoSources implements SourceHost {
    @Override
    public void review() {}

    @Override
    public void keepTime(Supplier<Optional<ClusterTime>> time, HeldRows.Finder held) {}

    @Override
    public Optional<String> obstacleToExpiry(Map<String, SourceSpec> sources, Catalog live, Catalog next) {
        return Optional.empty();
    }

    @Override
    public Optional<SourceOffset> carryFrontiersTo(Catalog next) {
        return Optional.empty();
    }

    @Override
    public Optional<Instant> latestTick() {
        return Optional.empty();
    }

    @Override
    public Optional<ExpiryApi.Report> expiry() {
        return Optional.empty();
    }

    @Override
    public ExpiryApi.Report confirmExpiry() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void stop() {}

    @Override
    public List<SourceStatus> status(Catalog catalog, Dataflow dataflow, Duration unpublishedFor) {
        return List.of();
    }

    @Override
    public List<StatusApi.FailingViews> failingByTime(Catalog live) {
        return List.of();
    }

    @Override
    public Optional<String> fillerOf(Catalog.Writable widened) {
        return Optional.empty();
    }

    @Override
    public OriginSpeed timeOrigin(Catalog.Writable widened) {
        return OriginSpeed.UNKNOWN;
    }

    @Override
    public ColumnFill fillOf(Catalog.Writable widened) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Optional<String> obstacleToCopying(String source, SourceSpec spec, List<Catalog.Writable> tables) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FirstCopy firstCopyOf(String source, StoreId table) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Map<String, String> followedTables(Catalog live) {
        return Map.of();
    }

    @Override
    public List<StaleTable> staleTables(Catalog live) {
        return List.of();
    }

    @Override
    public List<UncopiedTable> uncopiedTables(Catalog live) {
        return List.of();
    }

    @Override
    public Optional<String> obstacleToReadingAgain(Map<String, SourceSpec> wanted, Catalog live, Catalog next) {
        return Optional.empty();
    }

    @Override
    public Map<String, SourceSpec> declared() {
        return Map.of();
    }

    @Override
    public boolean mustBeToldOf(Catalog live, Catalog next) {
        return false;
    }

    @Override
    public List<SourceOffset> prepareSwap(List<DeclarationEdit> edits, Catalog live, Catalog next) {
        return List.of();
    }

    @Override
    public SourceApi.SourceChanges check(SourceApi.CheckSources request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public SourceApi.SourceChanges declare(SourceApi.DeclareSources request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public SourceApi.SourceChanges reset(String name) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Backup.Slots keepSlots(Backup.KeepSlots request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public SourceApi.SourceChanges restore(Backup.RestoreSources request) {
        throw new UnsupportedOperationException();
    }
}
