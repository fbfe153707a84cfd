/**
 * The SQL front end: from text to relational algebra. {@link dev.shunt.sql.GraphReader} reads definitions, and
 * {@link dev.shunt.sql.StatementBinder} what clients send. Both go through {@code scan}, {@code parse},
 * {@code bind} and {@code decorrelate} in turn. The language is described in docs/sql.md.
 */
package dev.shunt.sql;
