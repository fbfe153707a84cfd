/**
 * Cuts a client's text into statements and says what kind each is. Queries and writes are only recognised here; the
 * small statements around them (BEGIN, SET, COPY, CALL) are parsed in full.
 */
package dev.shunt.session.syntax;
