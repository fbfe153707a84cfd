/**
 * SQL as it was written, before any name is looked up. Every {@code offset} counts chars from the start of the text.
 * Forms that PostgreSQL defines by others, such as BETWEEN, are already spelled out.
 */
package dev.shunt.sql.syntax;
