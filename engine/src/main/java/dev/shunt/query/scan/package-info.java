/** Reading a table or view: what the shards are asked to filter and compute, and which keys they are asked for. */
package dev.shunt.query.scan;
