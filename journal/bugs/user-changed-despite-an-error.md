# P20: a change of a user failed with "nothing was committed", and was made

**Found by** a tester of the operator's tools.

**How it showed.** The coordinator was killed, or its followers paused, during `DROP USER`. In 5 of 12 faults the statement failed with `57P03`, and the user was gone.

**Cause.** The gateway sent it like a question, which may be repeated, and called every failure "unavailable".

**Fix.** `CoordinatorLink.change` still tries through a failover. But once a try has gone unanswered, any error is `40003`, also a refusal that the first try may have caused.

**Test.** `CoordinatorLinkTest`.

**Cost.** Some changes that were not made are reported as unknown. A `restore` that meets such an error stops, and must be run again.
