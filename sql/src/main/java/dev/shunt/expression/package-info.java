/**
 * Scalar expressions: {@link Calls} types them as PostgreSQL would, {@link Evaluator} compiles them to closures, and
 * {@link Expressions} rewrites them.
 *
 * <p>A new function needs a constant in {@link Function}, its overloads in {@code Signatures}, and a case in the
 * operations of its family. Until {@code logic.Facts} is told otherwise, it is taken to be able to fail.
 */
package dev.shunt.expression;
