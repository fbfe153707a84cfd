# One scanner for the parser and the session

**Problem.** The session cut text into statements and bound bulk `INSERT`s with one lexer, and the parser had another. They
disagreed on `E'\u00e9'`, on strings continued over a line break, and on names of more than 63 bytes.

**Choice.** `TokenScanner` has the parser's rules, and like the session's lexer it allocates nothing for a token. The parser
makes its list of tokens from it. One thing was lost: `SET`, `COPY` and `CALL` now refuse a byte escape above 127 in
`E'...'`, as queries always did.

**Measured** on one thread of a busy machine: splitting and binding `INSERT`s of 40 rows and 8 columns, warm. Old and new
ran in turn, four or five times, and this is the best of each, in rows/s. The worst runs were up to 45% slower.

| | Old | New |
|---|--:|--:|
| As first written | 1,118K | 967K |
| Commas and parentheses tried first, and an integer's end remembered | 1,103K | 1,035K |
| Those even before blanks, and `indexOf` to find a closing quote | 1,141K | 1,200K |

**Wrong guess.** We took it that allocating nothing was enough to keep the speed. The first version was 13% slower.
