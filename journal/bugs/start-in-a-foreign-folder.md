# D5: a first start deleted somebody's files

**Found by** an independent test of storage (model-run).

**How it showed.** With `--dir` on the root of a used disk, `scratch/survey/results.csv` was deleted. A stranger's `log`, `users` or `import` would have been moved or taken over.

**Cause.** Any folder without an identity counted as the node's own.

**Fix.** `ForeignFiles` refuses such a folder before anything is written, unless it is empty but for names that a node never touches. For folders that are shared already,
`Scratch` deletes only the numbered entries that it makes itself.

**Test.** `NodeFolderTest`.

**Cost.** A new or replaced node needs a folder of its own.
