/** Clients that write, read and migrate, and record it. They judge nothing. */
package dev.shunt.audit.clients;
