/**
 * Keeps the rows of large transactions out of the log. A gateway's {@link dev.shunt.load.Upload} sends them to files on
 * the nodes that will compute them, and each node's {@link dev.shunt.load.LoadFiles} keeps those until a checkpoint has the rows.
 */
package dev.shunt.load;
