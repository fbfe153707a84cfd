/**
 * Change feeds from other systems, run on the coordinator's node. A reader from {@code postgres} or {@code kafka} turns
 * records into rows, and a {@code sink} commits them together with the reader's position.
 */
package dev.shunt.sources;
