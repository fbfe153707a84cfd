package dev.shunt.log.raft;

import dev.shunt.log.LogApplier;
import dev.shunt.log.disk.LogDisk;
import dev.shunt.transport.Transport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * What a voter needs from its node.
 *
 * @param trusted whether the node's log is known to hold all that it ever acknowledged
 * @param fatal stops the process
 */
public record Host(
        Transport transport,
        LogDisk disk,
        LogApplier applier,
        RaftSettings budget,
        BooleanSupplier trusted,
        Consumer<Throwable> fatal) {}
