# Old and new voters disputed their ledgers during a rolling upgrade

**Found by** a rolling upgrade from `b213ac10` with a sink (model-run), before any release had it.

**How it showed.** The first upgraded node logged that its ledger differed from the majority's, and took no part until it had copied theirs.

**Cause.** The codec leaves out an empty `@Since` component, and `ContentHash` did not.

**Fix.** It does now. **Test.** `ContentHashTest`. **Cost.** None.
