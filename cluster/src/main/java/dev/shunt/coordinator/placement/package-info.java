/** Probes the nodes, and keeps replicas and voters on those that answer. */
package dev.shunt.coordinator.placement;
