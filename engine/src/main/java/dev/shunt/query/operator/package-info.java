/**
 * The relational operators, as cursors. None reads its input before its own first row is asked for, each closes its
 * inputs when it is closed, and each counts the rows that it holds against a {@link MemoryAllowance}.
 */
package dev.shunt.query.operator;
