/** Gives an output's changes their positions, keeps them for a time, and reads them back. */
package dev.shunt.engine.changelog;
