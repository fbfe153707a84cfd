/** A dataflow compiled for running: its stores and sources in levels, with each source's readers. It is immutable. */
package dev.shunt.engine.program;
