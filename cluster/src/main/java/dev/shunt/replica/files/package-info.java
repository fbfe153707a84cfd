/** Durable file operations, and copying files between nodes. The receiver pulls, so it also sets the pace. */
package dev.shunt.replica.files;
