# Errors told a user of relations that it may not see (K53)

**Found by** a review of the documents' known limits (model-run).

**How it showed.** A user without a grant could tell `42P01` from `42501`, and so which tables exist. Errors such as `42703` and `42804` gave away their columns and types.

**Cause.** A statement was bound against the whole catalog first, and authorized afterwards.

**Fix.** When either step fails for a user without the role `read`, both are repeated on the part of the catalog that it may see, and that error is reported. Binding against that part
from the start would let a revocation turn a bare name to another schema's table.

**Cost.** For such a user a misspelt table gives `42501`, and a failing statement is bound twice.

**What is left.** A name that a user may read is refused if a hidden one comes before it on the search path, which shows that there is one.
The same report's other half is untouched: clients behind one proxy share the limit on failed logins.

**Test.** `HiddenRelationsTest`.
