/**
 * PostgreSQL 15's tokens. The parser and the session's small grammars both read text through this package, so they
 * agree on where a statement ends and on what a literal means.
 */
package dev.shunt.sql.scan;
