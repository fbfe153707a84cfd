/** A small HTTP/1.1 server on Netty, with limits on everything that a stranger can make it hold. It knows nothing of Shunt. */
package dev.shunt.console.http;
