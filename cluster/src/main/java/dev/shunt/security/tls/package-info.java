/** A cluster's own certificate authority, and the folder of credentials that it gives each node. */
package dev.shunt.security.tls;
