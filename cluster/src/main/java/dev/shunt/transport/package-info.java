/** Messages between nodes. */
package dev.shunt.transport;
