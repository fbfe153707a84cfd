/** A graph's files as a set of named statements, which can be compared and exchanged one by one. */
package dev.shunt.sql.text;
