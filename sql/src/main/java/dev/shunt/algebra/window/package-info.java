/**
 * Computes window functions: sorted rows in, values out. Ad hoc queries give it whole partitions, and the engine the
 * rows around a change.
 */
package dev.shunt.algebra.window;
