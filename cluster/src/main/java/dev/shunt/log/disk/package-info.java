/** A voter's files while Ratis is not running, and its snapshots at all times. */
package dev.shunt.log.disk;
