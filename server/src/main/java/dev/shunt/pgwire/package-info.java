/**
 * Version 3 of PostgreSQL's wire protocol, with one blocking thread for each connection. A client that reads
 * slowly blocks that thread, which then stops pulling rows. What the statements mean is left to {@code session}.
 */
package dev.shunt.pgwire;
