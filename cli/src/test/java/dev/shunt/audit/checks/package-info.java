/** Pure functions from a history to the promises that it breaks. */
package dev.shunt.audit.checks;
