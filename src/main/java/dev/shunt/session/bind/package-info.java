/** Turns queries and writes into bound statements, while keeping the slow general parser off the hot paths. */
package dev.shunt.session.bind;
