/** A run's figures, and their forms: JSON, a table and a chart. */
package dev.shunt.bench.report;
