/**
 * Carries rows to the shards that hold their keys. Before each level every node sends every other one message, in
 * parts if it is large and even if it is empty, so having heard from all is the barrier.
 */
package dev.shunt.engine.exchange;
