/** Bounds the work of an epoch, and says which stores are to blame when one cannot finish. */
package dev.shunt.engine.guard;
