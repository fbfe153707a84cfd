/** {@code shunt bench}: loads a workload, holds a rate, and times its changes. See {@code docs/benchmarks.md}. */
package dev.shunt.bench;
