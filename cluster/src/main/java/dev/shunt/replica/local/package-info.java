/** One shard's replica on this node: its folder, the files that are on their way to it, and the state that is led on it. */
package dev.shunt.replica.local;
