/** Tests of whole clusters of real processes, at sizes that the unit tests do not reach. */
package dev.shunt.cluster;
