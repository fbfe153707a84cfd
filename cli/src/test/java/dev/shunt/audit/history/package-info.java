/** What clients sent and got back, and which faults there were meanwhile. */
package dev.shunt.audit.history;
