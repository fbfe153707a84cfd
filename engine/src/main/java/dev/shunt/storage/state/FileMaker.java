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
        return create(keeper, false, check);
    }

    NewFile create(Consumer<Pin> keeper, boolean temporary, NewFile.WriteCheck check) {
        String name = prefix + "-" + count.incrementAndGet() + ".runs";
        keeper.accept(replica.pin(name));
        return new NewFile(replica.checked(), name, temporary, check);
    }

    RunFileWriter writerOf(NewFile file) {
        return new RunFileWriter(file, format.get());
    }

    CompletableFuture<?> sendAhead(RunFile file) {
        Pin pin = replica.pin(file.name());
        return sender.apply(file).whenComplete((_, _) -> pin.close());
    }
}
