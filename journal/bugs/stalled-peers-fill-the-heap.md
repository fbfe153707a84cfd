# What waited for many stalled peers could fill the heap

**How it showed.** By arithmetic, and in `SendQueueTest`: each connection could queue 130 MB or an eighth of the heap, so nine could queue more than all of it.

**Fix.** `SendBudget` counts the queues of all connections, and what waits for a connection to open. Once they hold a third of the heap, and at least 130 MB,
a queue may grow only while it is under an equal share of that, and the longest is closed when another grows. Refusing whoever comes next would have let stalled
peers cut a node off from the healthy ones. A queue under 1 MB is never closed for the others' sake, so votes and pings go on.

**Tests.** `SendQueueTest`.

**Cost.** Two atomic additions when a message is queued, and two when it is sent, which were not measured. A body that is sent to several peers counts for each.
So a small node that sends tens of megabytes to many peers at once can close a healthy connection, which costs a generation.
