/** Plays a workload as a client would, and checks what it reads against PostgreSQL. It shares no code with Shunt. */
package dev.shunt.referee;
