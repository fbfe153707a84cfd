/** Reads a workload in the format of {@code examples/FORMAT.md}, and plays its rows and traffic against a cluster. */
package dev.shunt.workload;
