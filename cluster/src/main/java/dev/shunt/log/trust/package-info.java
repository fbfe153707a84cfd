/** Decides when a voter that has just started, and so may have forgotten things, can take part again. Does no I/O. */
package dev.shunt.log.trust;
