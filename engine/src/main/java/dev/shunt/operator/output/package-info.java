/** The store that holds a view's rows for its changelog. */
package dev.shunt.operator.output;
