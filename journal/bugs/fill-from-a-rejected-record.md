# C11: a new column was filled from a record that had been rejected

**Found by** an independent test (model-run).

**How it showed.** The topic had (10, EUR), and then (NULL, JPY), which `NOT NULL` rejected. The new column gave (10, JPY).

**Cause.** The fill only decodes a record. `NOT NULL`, a row's size and the frontier are tested later.

**Fix.** For a row that is stale, the fill takes the topic not to tell the value. The topic is then read again in full, with all tests.

**Test.** `EditedTopicIT.aNewColumnTakesNoValueFromARejectedRecord`.

**Cost.** A table with such a row, or with over 500 stale ones, gets its column after the swap, while the source's tables wait.
