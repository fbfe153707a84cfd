/** PostgreSQL's logical replication: each table is copied at a known place in the server's log, and followed from there. */
package dev.shunt.sources.postgres;
