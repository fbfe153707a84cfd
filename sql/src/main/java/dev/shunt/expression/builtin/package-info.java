/** What PostgreSQL's operators and functions compute, on values that are not NULL. Nothing here knows of expressions. */
package dev.shunt.expression.builtin;
