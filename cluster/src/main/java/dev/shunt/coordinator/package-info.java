/**
 * What the log's leader does: it takes writes, drives epochs and checkpoints, places replicas and runs migrations.
 *
 * <p>It owns no state that matters. Everything here runs on one event loop, looks at the ledger and the nodes' reports,
 * and takes the next step that they call for; so a successor simply carries on. It never asks whether it still leads:
 * its steps count only through the log, and its orders only with workers that have seen no later term.
 */
package dev.shunt.coordinator;
