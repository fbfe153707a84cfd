/** What a query or a graph means, as relational algebra, with no word on how it is stored or computed. */
package dev.shunt.algebra;
