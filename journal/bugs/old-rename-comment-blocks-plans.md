# M10: an apply could leave a live graph that could not be planned

**How it showed.** `orders /* renamed from sales */` was live, and somebody created a new `sales`. Every plan after that was refused, the cluster's own rebuilds too.

**Cause.** The comment was passed over while `sales` was not live, and was ambiguous from then on.

**Fix.** A comment that the live text has already is passed over for as long as the old name is wanted too. This mends graphs that are
stuck now. Dropping the new `sales` beside that comment is still refused, as it could as well mean a second rename.

**Test.** `BaseTablesTest.aCommentThatIsLiveDoesNotBlockPlansOnceTheOldNameIsUsedAgain`.

**Cost.** None.

## After a revert
A revert took all such comments out of the earlier text, so files that kept theirs were refused again. It now rewrites each as
`/* once named "sales" */`, which renames nothing and counts as the live text having the comment. Keeping it as it was would not do: the revert may
have to write another for the same name. It also finds the place for a comment after a name with a schema, where it used to write it before the dot.

**Test.** `BaseTablesTest.norDoesItAfterGoingBack`. **Cost.** An export shows the comment.
