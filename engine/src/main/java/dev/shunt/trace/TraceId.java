package dev.shunt.trace;

import dev.shunt.dataflow.StoreId;

/** Names one of a shard's traces. A store's operator names its parts. */
public record TraceId(StoreId store, String part) {}
