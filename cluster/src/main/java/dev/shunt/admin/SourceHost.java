package dev.shunt.admin;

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

/** What the coordinator knows of sources: they run on its node for as long as it leads, and it passes on commands. */
public interface SourceHost {
    /** Starts the sources that are not running. Does not block. */
    void review();

    /** Logs this time each second, for as long as some view uses it, and expires rows by it. Does not block. */
    void keepTime(Supplier<Optional<ClusterTime>> time, HeldRows.Finder held);

    /** The time in views, or what it is about to be, if some view uses it. Does not block. */
    Optional<Instant> latestTick();

    /** Present if some table has a retention. Does not block. */
    Optional<ExpiryApi.Report> expiry();

    /** As {@link ExpiryApi#CONFIRM}. Blocks until the log has the change. */
    ExpiryApi.Report confirmExpiry();

    /** Why expiry would go wrong if these sources and tables went live, in words that complete "as ...". Does not block. */
    Optional<String> obstacleToExpiry(Map<String, SourceSpec> sources, Catalog live, Catalog next);

    /** The source offset by which a swap takes the frontiers of expiry along to these tables, if it must. Does not block. */
    Optional<SourceOffset> carryFrontiersTo(Catalog next);

    /** Does not block, or wait for them to end: whoever runs them next fences them. */
    void stop();

    /** Takes those of the live version, and the age of the oldest commit that cannot be read yet. Does not block. */
    List<SourceStatus> status(Catalog catalog, Dataflow dataflow, Duration unpublishedFor);

    /** The live views in which a formula over the time failed when it last looked. Does not block. */
    List<StatusApi.FailingViews> failingByTime(Catalog live);

    /** For each table that only a source may write, that source. Does not block. */
    Map<String, String> followedTables(Catalog live);

    /** The source that could now fill the columns which this definition adds to a live table, if it follows any. Does not block. */
    Optional<String> fillerOf(Catalog.Writable widened);

    /** For such a table. Blocks while it reads a sample. */
    OriginSpeed timeOrigin(Catalog.Writable widened);

    /** For such a table of a running migration. Does not block. */
    ColumnFill fillOf(Catalog.Writable widened);

    /** For a live table that this source is declared to follow. Does not block. */
    FirstCopy firstCopyOf(String source, StoreId table);

    /** The declared tables of which the log does not say yet that their first copy can be read. Does not block. */
    List<UncopiedTable> uncopiedTables(Catalog live);

    /** The declared tables that may lack changes of their origins, even for a read of all that is committed. Does not block. */
    List<StaleTable> staleTables(Catalog live);

    /** Why a source so declared would halt at one of these tables, which it does not follow yet. Blocks while it asks the origin, if it can. */
    Optional<String> obstacleToCopying(String source, SourceSpec spec, List<Catalog.Writable> tables);

    /** Why a source so declared could not read a table again, if it would have to after this change. Blocks while it asks the brokers. */
    Optional<String> obstacleToReadingAgain(Map<String, SourceSpec> wanted, Catalog live, Catalog next);

    /** Without those that have been removed. Does not block. */
    Map<String, SourceSpec> declared();

    /**
     * The source offsets by which a swap makes these edits, and tells sources of their changed tables. Their readers are held back for a moment, so that a busy one
     * cannot void that swap again and again. Does not block.
     */
    List<SourceOffset> prepareSwap(List<DeclarationEdit> edits, Catalog live, Catalog next);

    /** Whether that swap would now have a source offset, though it edits no declaration. */
    boolean mustBeToldOf(Catalog live, Catalog next);

    /** Blocks while it asks the origins. */
    SourceApi.SourceChanges check(SourceApi.CheckSources request);

    /** Blocks until the log has the change. */
    SourceApi.SourceChanges declare(SourceApi.DeclareSources request);

    /** Blocks until the log has the change. */
    SourceApi.SourceChanges reset(String name);

    /** Blocks until the servers have done it. */
    Backup.Slots keepSlots(Backup.KeepSlots request);

    /** Blocks until the log has the change. */
    SourceApi.SourceChanges restore(Backup.RestoreSources request);
}
