package dev.shunt.ledger;

import dev.shunt.admin.SinkSpec;

/**
 * A sink in the ledger. How far it has come is kept by the broker, in the transactions that write its records.
 *
 * @param resetAtMillis when a person last had it start again, or 0
 */
public record DeclaredSink(SinkSpec spec, long resetAtMillis) {}
