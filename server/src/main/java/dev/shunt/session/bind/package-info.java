/** Turns queries and writes into bound statements, with a short cut for the statements that ingest consists of. */
package dev.shunt.session.bind;
