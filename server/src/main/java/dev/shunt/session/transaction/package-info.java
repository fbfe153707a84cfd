/**
 * What a transaction holds until it ends: its uncommitted writes, the keys that they depend on, its snapshot and its
 * open cursors. Nothing is locked; conflicts are found when the writes are committed.
 */
package dev.shunt.session.transaction;
