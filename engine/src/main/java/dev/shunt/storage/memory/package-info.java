/**
 * The leader's heap: hash tables that hold both the open epoch's writes and a cache, and the accounts that bound them.
 * Entries are packed into pages, so that millions of them are few objects to the collector.
 */
package dev.shunt.storage.memory;
