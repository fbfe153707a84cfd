/**
 * Turns subqueries into joins that are cheap to keep up to date.
 *
 * <p>A subquery arrives as a relation in which each value of the enclosing row is an <em>outer reference</em>: a
 * parameter with a negative index. Those of queries further out are left alone, like constants, until their turn.
 */
package dev.shunt.sql.decorrelate;
