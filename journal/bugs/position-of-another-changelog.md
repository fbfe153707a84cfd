# A position of another history got the wrong error, or none (C10)

**Found by** an independent test of subscriptions (model-run).

**How it showed.** Just after a vouch, a position that was given up got `22023`, for which clients have no rule. And a position of one view was accepted for another that was created with it.

**Cause.** A changelog takes its new id only at its next stamp. That id was the stamp's time alone.

**Fix.** A position past the end gets `72000`. From level 5 on, a new id includes the output's number. Changelogs that exist keep theirs, so that their subscribers can go on.

**Tests.** `SubscribeIT`, `ShardChangelogTest`. **Cost.** New positions are four characters longer.
