/**
 * A dataflow in the form in which it is easy to compare and edit. Each accumulator has its own inputs, and a column is
 * named by something that outlives its position. Positions, and what each side of a join passes on, are worked out
 * last.
 */
package dev.shunt.planner.wiring;
