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

/** What a node gives to each coordinator that runs on it. */
public record Surroundings(
        EventLoop loop,
        Transport transport,
        ReplicatedLog log,
        Ledger ledger,
        ClusterShape shape,
        Limits limits,
        Planner planner,
        Executor background,
        SourceHost sources,
        SinkHost sinks,
        KeyReader keyReader) {}
