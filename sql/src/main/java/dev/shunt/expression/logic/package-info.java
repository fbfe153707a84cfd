/**
 * Reasoning about expressions without any rows, on which the planner's safety arguments rest.
 *
 * <p>Every answer holds for all rows whose values fit their columns' types, and errs to the side of "not known".
 * Results are those of the lenient evaluator, which is what maintains views.
 */
package dev.shunt.expression.logic;
