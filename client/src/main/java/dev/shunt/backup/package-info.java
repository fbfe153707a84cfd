/**
 * Takes and restores backups, as a client. A backup holds what cannot be computed again: the graph's SQL, the tables'
 * rows as text, the sources' positions and the users. It knows nothing of shards or of how a node stores rows.
 */
package dev.shunt.backup;
