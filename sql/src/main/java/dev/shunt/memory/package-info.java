/** How a node divides its heap: one pool, and the shares that draw on it. */
package dev.shunt.memory;
