/** What watches a cluster under traffic: lag, reads, invariants and the use of the machine. */
package dev.shunt.bench.measure;
