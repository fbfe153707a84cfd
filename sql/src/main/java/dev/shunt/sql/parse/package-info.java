/**
 * Turns text into syntax by recursive descent, with PostgreSQL 15's tokens, reserved words and precedence. A clause
 * that Shunt lacks has no place in the syntax tree, so it cannot be ignored: it is refused here, by name.
 */
package dev.shunt.sql.parse;
