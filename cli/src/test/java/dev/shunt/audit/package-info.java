/** Checks the promises of docs/guarantees.md from outside: clients record what they send and get back while nodes fail, and the record is judged afterwards. */
package dev.shunt.audit;
