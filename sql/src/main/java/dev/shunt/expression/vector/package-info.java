/**
 * Evaluates expressions for a batch of rows at a time. The commonest calls have kernels, which are loops over longs.
 * Any other call, and any batch that a kernel declines, goes through the row evaluator, which defines the answers.
 */
package dev.shunt.expression.vector;
