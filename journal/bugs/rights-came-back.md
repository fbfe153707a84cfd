# A right came back by a merge or a revert, or came unlisted (K15, K52, K51)

**Found by** us; the manual admitted all three. An independent test (model-run) reproduced K15.

**How it showed.** Bob took `contractor` off a `GRANT`, Ann added `auditor` to the same one, and both statements went live. `revert` gave a revoked right back.
A new view in a granted schema was readable with no word in the plan.

**Cause.** A statement's name says all that it grants, so an edit is a drop and a create, and two creates never conflict.

**Fix.** `GrantMerge` merges single rights, and splits a statement that would give more. Names of statements stay, as the log and users' bases have them. There were three more ways back:
- Two migrations side by side, each with whole statements. They now overlap if their grants share a relation and a grantee.
- A rename of the relation, from a base that still has the right. It is refused without `--overwrite`.
- A folder without a base that has the right in another statement. So is that.

`AccessGains` compares two catalogs. It gives the plan's lines, and the coordinator's refusal of a revert without `--restore-grants`.

**Tests.** `GrantMergeTest`, which draws 1,000 merges; `GrantsIT.grantsArePlannedAsMetadataAndReverted`; `MergedSwapTest`.

**Cost.** A revocation queues behind a migration that edits the same grantee's rights on the same relation. Reverting the rename of a granted view needs the flag, as views have no identity beyond their names.

## What the first fix missed
Found by an independent test of it (model-run).

- G5: a revocation on a relation that a colleague had renamed gave "No changes". It is refused.
- G6: after "No changes" the base took the old statement's drop and not the new statement, whose rights then looked new. It takes a request's grants together, by their rights.
- G7: `--select` took the drop of a split statement and only one of its parts, so a later revocation was no edit. It takes all the parts, with any edits in them.

Tests: `GrantMergeTest`, `SelectorTest`.
