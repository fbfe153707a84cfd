/** Shard replicas on the heap, on disks that outlive their process. */
package dev.shunt.simulation.disk;
