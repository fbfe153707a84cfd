# A repeated group kept an earlier round's text, and three smaller misreadings

**Found by** following the leads of an independent test of the core (model-run), against PostgreSQL 15. `b213ac10` has them too.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| `regexp_match('ab', '((a)\|(b))+')` gave `{b,a,b}`, not `{b,NULL,b}` | RE2 never clears a group | `Captures` also captures the groups and alternatives around it, and drops what lies outside them | `cases.txt` |
| `'a' ~ 'a{01}'` was false | RE2 takes a count with a leading zero for text | The zeros are removed | `cases.txt` |
| `to_timestamp` ignored `TZM` without `TZH` | Only `TZH` set the zone's sign | It is positive by default | `cases.txt` |
| `COPY` dropped a CSV file's last row `\.`, with no line break after it | It was taken for the end marker | That needs its line break | `CopyTest` |

Of 3,000 random patterns with nested repeats, 676 differed from PostgreSQL before, and none after. Those could match in only one way. Of an independent test's 33,462 (model-run), 7,099 differed before and 1,037 after;
those that we read are the listed difference, of a match that groups can divide in several ways.
A sum of only `-0` is `0`, which equals it. That is now a listed difference.

**Cost.** Views with such a pattern are [built again](../mending-a-function.md) at the upgrade.
