/** A running Ratis server: its settings, its state machine, and its messages, which travel over the transport. */
package dev.shunt.log.raft;
