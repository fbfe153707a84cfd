/** Other databases, which recompute what Shunt maintains: for their times, and for their answers. */
package dev.shunt.bench.peer;
