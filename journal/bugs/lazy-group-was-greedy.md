# A lazy group matched greedily, and two smaller differences from PostgreSQL (V2-2 to V2-5)

**Found by** an independent test of the core (model-run). `b213ac10` has them too.

| | Showed | Cause | Fix | Test |
|---|---|---|---|---|
| V2-2 | `<!--(.\|\n)*?-->` took all from the first comment to the last | The first quantifier in the text decided, and not the outermost | `Greediness` follows the groups. `Matches` bisects for the shortest match | `cases.txt` |
| V2-3 | `INSERT` of `'pqr'::character` stored all three | The short binder lacked the default length | It leaves that to the parser | `LiteralWriteBinderTest` |
| V2-4 | `[[:cntrl:]]` missed U+0085 | RE2's class is ASCII's | The range is added | `cases.txt` |

V2-5 is now a listed difference: `to_char(d, 'Mm-Dd')` gives the month and the day, where PostgreSQL gives `Mm-33`.

**Cost.** Views with such a pattern are [built again](../mending-a-function.md) at the upgrade.
