/** What an operator may use, and the ways in which its work can fail. */
package dev.shunt.work;
