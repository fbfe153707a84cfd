/** What every node does for the coordinator: it computes the shards that it leads, keeps replicas, and serves scans. */
package dev.shunt.worker;
