/**
 * What one client connection means, apart from its bytes: statements, transactions, settings, writes and COPY, all
 * carried out on a {@link dev.shunt.database.Database}. Start at {@link Session}. docs/clients.md has the user's view.
 */
package dev.shunt.session;
