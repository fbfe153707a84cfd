# How the benchmark knows its answers are right

**Problem.** A time means nothing if the views were wrong, but a check that scans a base table of 100M rows would be a
large part of the load that is being measured. The options below were reasoned about, not timed against each other.

- **Count the base table and compare it with a view**, as the demo does. It scans the table, and cannot see a lost write,
  which is missing from both sides.
- **Compare small views with each other.** Cheap, but blind to whatever goes wrong above both.
- **Let the writers count.** Chosen. Each writer owns its keys and remembers those that it deleted, so it knows how many
  rows they hold, and writes that number in every transaction. The sum of at most 16 rows must equal a small view's
  total at every point. The same row carries the transaction's number, which gives the lag.

Counts do not see a wrong value in an updated row. `--verify` does, at the end. It replays the seeded transactions in
PostgreSQL instead of copying the base tables out of Shunt, so that the expected answer owes nothing to the system under test.

The first run (Larkspur, 114,460 rows, 2,000 changes/s, three nodes) matched on all 256 tables and views by their exact
text, so the digest does not normalise numbers.
