# Counting and cancelling the work of queries

Three `SELECT`s of four 15M-character texts killed three nodes, and a filter that passed no row ran on for minutes after its
timeout. Only sorts, joins and groups were counted, on the gateway. A shard's scan looked for a cancel between pages, and a
scan that finds nothing never ends a page.

**Reserve inside the functions.** We considered a smaller limit on texts, but any limit times 1,664 columns times 500
connections is too much, and stored values can be 2 MB. Estimating from the expression alone fails for `repeat(x, n)` with a
column as `n`. So a function reserves room before it makes a large value, and the room is given back at the next row. That
counts intermediate values too, which errs on the safe side.

**A scoped value, not a parameter.** Evaluators are stateless closures that views and queries share. A parameter would
have changed every one, for a case that views must never see: a view's rows may not depend on free memory. For the same
reason the refusal is no `SqlException`. Shards evaluate leniently, and would have turned it into NULL, a wrong answer.

**A cancel message, not time slices.** Pages that end after 100 ms would stop a scan whose gateway has gone, but not one
`LIKE` that takes the product of two lengths. The gateway sends the scan's ticket instead, and a scan whose epoch has been
released stops by itself.

**Looking for the hang-up.** A thread that computes does not read its socket. A reader thread for each connection would add
a handover to every message. One watcher looks at the sockets of statements that are over a second old.
