/** Probes the nodes, and keeps replicas and seats on those that answer. */
package dev.shunt.coordinator.placement;
