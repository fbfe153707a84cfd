/**
 * Who a client is, and what it may do. {@link dev.shunt.security.Logins} turns a proved name into a
 * {@link dev.shunt.security.Login}, which follows the cluster's {@link dev.shunt.security.Users} as they change.
 */
package dev.shunt.security;
