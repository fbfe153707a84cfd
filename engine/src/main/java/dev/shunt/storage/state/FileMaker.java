package dev.shunt.storage.state;

import dev.shunt.storage.checkpoint.Pin;
import dev.shunt.storage.checkpoint.ReplicaFiles;
import dev.shunt.trace.RunFormat;
import dev.shunt.trace.files.NewFile;
import dev.shunt.trace.files.RunFile;
import dev.shunt.trace.files.RunFileWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Names, pins and hands on the files that a shard's leader writes. Safe from any thread. */
public final class FileMaker {
    private static final String OF_A_BACKFILL = "-built.runs";

    enum Use {
        STATE,
        BACKFILL,
        /** No checkpoint will name it. */
        TEMPORARY
    }

    private final ReplicaFiles replica;
    private final String prefix;
    private final Supplier<RunFormat> format;
    private final Function<RunFile, CompletableFuture<?>> sender;
    private final AtomicLong count = new AtomicLong();

    /**
     * @param prefix one that this shard has never had on any replica
     * @param sender flushes a pinned file and copies it to the followers, ahead of the checkpoint that will name it
     */
    public FileMaker(
            ReplicaFiles replica,
            String prefix,
            Supplier<RunFormat> format,
            Function<RunFile, CompletableFuture<?>> sender) {
        this.format = format;
        this.replica = replica;
        this.prefix = prefix;
        this.sender = sender;
    }

    ReplicaFiles replica() {
        return replica;
    }

    /** The file stays for as long as the pin, which is the caller's to close even if this fails. */
    NewFile create(Consumer<Pin> keeper, NewFile.WriteCheck check) {
        return create(keeper, Use.STATE, check);
    }

    NewFile create(Consumer<Pin> keeper, Use use, NewFile.WriteCheck check) {
        String name = prefix + "-" + count.incrementAndGet() + (use == Use.BACKFILL ? OF_A_BACKFILL : ".runs");
        keeper.accept(replica.pin(name));
        return new NewFile(replica.checked(), name, use == Use.TEMPORARY, check);
    }

    static boolean isOfABackfill(RunFile file) {
        return file.name().endsWith(OF_A_BACKFILL);
    }

    RunFileWriter writerOf(NewFile file) {
        return new RunFileWriter(file, format.get());
    }

    CompletableFuture<?> sendAhead(RunFile file) {
        Pin pin = replica.pin(file.name());
        return sender.apply(file).whenComplete((_, _) -> pin.close());
    }
}
