# A folder named `import` hid a node's data, or was deleted

**Found by** following a lead of an independent test of operators' tools (model-run).

**How it showed.** With a folder `import` of CSV files in its own folder, a node found no log. A conversion would delete such a folder.

**Cause.** A conversion stages its data under that name, and the name alone decided.

**Fix.** The folder counts only beside the conversion's note, which is written before it and deleted after it. A conversion refuses to begin if the name is taken.

**Tests.** `NodeFolderTest.anOperatorsFolderNamedImportHidesNoData`, `ConversionOfDamagedFoldersIT.anOperatorsFolderNamedImportIsKept`.
