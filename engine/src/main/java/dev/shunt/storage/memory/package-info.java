/** A shard without a disk, for rehearsals. */
package dev.shunt.storage.memory;
