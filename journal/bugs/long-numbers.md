# H11, H12: long numbers could not be stopped

**How it showed.** A cast of a text of millions of digits ran for hours, past its timeout. Two of them made a node of two cores deaf, and one in a view stopped all views.

**Cause.** The pattern for decimals backtracked, and numbers were made, in quadratic time, before their range was checked. Products had no limit, and
`jsonb - text[]` searched a list for each element.

**Fix.** The pattern is possessive, and digits are counted first. A product of over 294,910 digits fails with `22003`. The keys are a set. A regular expression
that searches again from each match is still quadratic, but is stopped by a timeout, or by the limit on an epoch.

**Test.** `LongValuesTest`.

**Cost.** A view that stores such a product is set aside.
