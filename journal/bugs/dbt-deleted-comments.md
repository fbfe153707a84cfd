# A dbt apply deleted the comments of base tables (U5)

**Who found it.** An independent test (model-run), of `2a98fe00`.

**How it showed.** They went with exit 0 for their author. For anybody else each apply was refused.

**Cause.** The project's graph carried over live tables, indexes, grants and the zone, and no comment.

**Fix.** It carries over each live comment, but those on a view that it drops or on a view's index.

**Test.** `DbtProjectTest.commentsStayUnlessTheirSubjectIsDropped`.

**Cost.** A comment can be deleted only from a folder of SQL.
