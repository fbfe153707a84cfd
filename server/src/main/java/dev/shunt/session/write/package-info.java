/**
 * Turns INSERT, UPDATE and DELETE into changes by key. A <i>blind</i> write reads nothing, so it neither waits for a
 * snapshot nor conflicts. A <i>reading</i> write commits only if the keys that it touched have not been written since.
 */
package dev.shunt.session.write;
