/** Who may ask: which pages' requests are heard at all, and which user a request is from. */
package dev.shunt.console.access;
