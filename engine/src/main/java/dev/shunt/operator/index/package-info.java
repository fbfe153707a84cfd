/** Indexes and checks, on batches. */
package dev.shunt.operator.index;
