/** The cluster behind {@code Database}: any node sends writes to the coordinator and reads from the shards' leaders. */
package dev.shunt.gateway;
