/** Node processes, and the ways in which they are made to fail. */
package dev.shunt.audit.faults;
