/** Names for the parts of a cluster. */
package dev.shunt.topology;
