/**
 * Lets the operators that hold rows take more of them than fit in memory. Each of those works key by key, so its inputs
 * can be split by a hash of the key, and the parts put through it one after another.
 */
package dev.shunt.query.spill;
