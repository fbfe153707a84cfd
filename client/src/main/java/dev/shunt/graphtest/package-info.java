/** Users' tests of their graphs: unit tests, which run a view on given rows, and data tests, which query a held version. */
package dev.shunt.graphtest;
