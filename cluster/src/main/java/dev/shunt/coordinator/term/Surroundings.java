package dev.shunt.coordinator.term;

import dev.shunt.admin.SinkHost;
import dev.shunt.admin.SourceHost;
import dev.shunt.ledger.Ledger;
import dev.shunt.load.KeyReader;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.loop.EventLoop;
import dev.shunt.planner.Planner;
import dev.shunt.topology.ClusterShape;
import dev.shunt.transport.Transport;
import java.util.concurrent.Executor;

/**
 * What a node gives to each coordinator that runs on it.
 *
 * @param background for work that is too slow for the loop, and that writes or reads wait for
 * @param elastic for work that gets what they leave, such as planning. Its tasks may block
 */
public record Surroundings(
        EventLoop loop,
        Transport transport,
        ReplicatedLog log,
        Ledger ledger,
        ClusterShape shape,
        Limits limits,
        Planner planner,
        Executor background,
        Executor elastic,
        SourceHost sources,
        SinkHost sinks,
        KeyReader keyReader) {}
