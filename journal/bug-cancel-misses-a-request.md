# P37: `cancel` said "No migration is running", and the change then went live

**Found by** a tester of the operator's tools.

**How it showed.** With 200 views, planning takes 2 to 4 s. An `apply --allow-data-loss` was stopped with Ctrl-C in that time, and advised `shunt cancel`. That found nothing, and exited with 0.
Then the migration began, and dropped a table.

**Cause.** A request goes on when its command has gone, and is in no journal until it has been planned. `cancel` looked only at the journal.

**Fix.** `UnansweredRequests`. `cancel` without a number first withdraws its author's requests that are being planned. Such a request is queued and not begun, and is then cancelled,
so that the history and a command that still waits both tell of a cancel. Requests that are still on their way are [made void](bug-refused-request-goes-live.md).
`wait` without a number first waits for all requests that are being planned, and "No changes" for all earlier ones.

**A bug of that fix,** which its tester found: "No changes" waited within its turn, which the earlier request needed too, so three applies at once stopped all later ones. It now waits outside.

**Test.** `UnansweredRequestsTest`.

**Cost.** A new procedure, `withdraw`. `cancel`, `wait` and "No changes" can take as long as that planning. On a coordinator of an earlier release `cancel` is as before.
