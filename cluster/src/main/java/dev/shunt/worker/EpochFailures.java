package dev.shunt.worker;

import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.EpochFailure;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.ToWorker;
import dev.shunt.storage.StorageException;
import dev.shunt.transport.TransportException;
import dev.shunt.value.SqlException;
import dev.shunt.work.WorkFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the failures that a replay would repeat from those of a node or a link, which the next generation mends. */
final class EpochFailures {
    private static final Logger LOG = LoggerFactory.getLogger(EpochFailures.class);
    private static final int MOST_ERROR_CHARACTERS = 500;

    private EpochFailures() {}

    static CompletableFuture<ToWorker.EpochReport> report(EpochId epoch, Throwable failure) {
        return switch (Futures.cause(failure)) {
            case StoreFailure own -> reported(of(epoch, own));
            case SqlException _,
                    StorageException _,
                    WorkFailure.DamagedFile _,
                    WorkFailure.DiskError _,
                    WorkFailure.Cancelled _,
                    TransportException _,
                    CancellationException _,
                    IOException _,
                    UncheckedIOException _ -> CompletableFuture.failedFuture(failure);
            case Throwable bug -> reported(internalError(epoch, List.of(), bug));
        };
    }

    private static CompletableFuture<ToWorker.EpochReport> reported(EpochFailure failure) {
        return CompletableFuture.completedFuture(ToWorker.EpochReport.of(failure));
    }

    static EpochFailure of(EpochId epoch, StoreFailure failure) {
        return failure.getCause() == null
                ? new EpochFailure.Overrun(failure.stores(), failure.whyIndivisible(), failure.isInBackfill())
                : internalError(epoch, failure.stores(), failure.getCause());
    }

    private static EpochFailure internalError(EpochId epoch, List<StoreId> stores, Throwable bug) {
        LOG.error(
                "internal error in {}, in the stores {}; the coordinator's log names their views",
                epoch,
                stores.stream().map(StoreId::number).toList(),
                bug);
        String error = bug.toString();
        String brief = error.substring(0, Math.min(error.length(), MOST_ERROR_CHARACTERS));
        return new EpochFailure.Thrown(stores, SetAside.Cause.of(bug), brief);
    }
}
