/** A base table, on batches. */
package dev.shunt.operator.table;
