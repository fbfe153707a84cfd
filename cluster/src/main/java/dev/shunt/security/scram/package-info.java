/** SCRAM-SHA-256 (RFC 5802 and 7677): what is kept in place of a password, and how a client proves that it knows it. */
package dev.shunt.security.scram;
