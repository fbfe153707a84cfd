package dev.shunt.load;

import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.LoadFile;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Looks at the files of loads on any node, and carries them from one to another. No method blocks. */
public record FileCopier(Transport transport) {
    public CompletableFuture<List<LoadFile.Name>> list(NodeId node, long load) {
        return transport.call(node, LoadFiles.LIST, load).thenApply(LoadFiles.Stock::names);
    }

    /** Fails unless that node's copy is whole. */
    public CompletableFuture<ChangeBlock> fetch(NodeId node, LoadFile file) {
        return transport
                .call(node, LoadFiles.FETCH, file.name())
                .thenCompose(bytes -> file.matches(bytes)
                        ? CompletableFuture.completedFuture(new ChangeBlock(bytes, file.rows()))
                        : CompletableFuture.failedFuture(new IOException("it is damaged")));
    }

    public CompletableFuture<Void> store(NodeId node, LoadFile file, ChangeBlock changes) {
        return transport.call(node, LoadFiles.STORE, new LoadFiles.Delivery(file, changes));
    }
}
