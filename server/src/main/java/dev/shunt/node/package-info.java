/** Puts one node together from its parts. */
package dev.shunt.node;
