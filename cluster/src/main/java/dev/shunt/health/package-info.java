/**
 * Finds nodes that answer, but slowly. Each node times the same three small tasks ({@link dev.shunt.health.Canaries}), and
 * the coordinator compares the nodes with each other ({@link dev.shunt.health.SlowNodes}). Whether their shards move is
 * decided by the epochs that wait for them ({@link dev.shunt.health.Holdups}).
 */
package dev.shunt.health;
