/** Runs in immutable, checksummed files, and the folder that holds those. */
package dev.shunt.trace.files;
