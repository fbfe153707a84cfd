/**
 * Scalar expressions: {@link Typing} types them as PostgreSQL would, {@link Evaluator} compiles them to closures, and
 * {@link Expressions} rewrites them.
 *
 * <p>A new function needs only a constant in {@link Function}, whose {@link FunctionDescriptor} says all about it.
 */
package dev.shunt.expression;
