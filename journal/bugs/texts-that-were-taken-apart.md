# A URL became a folder, a folder became two, and parameters went missing (Q4, X8, Q5)
Found by independent tests (model-run).

- **`backup s3://backups/monday` wrote to `./s3:/backups/monday`.** `Path.of` takes any text. One converter, `LocalPaths`, now reads every path of the command line,
  and refuses `scheme://`. `LocalPathsTest`.
- **No node started in `Larkspur, Inc`.** Ratis keeps its folders as one text, which it splits at commas and in which it expands `${name}`. It has no escape,
  so `StorageProperties` answers that one lookup with the path itself. `RatisLogTest.itsFolderMayHaveAnyName`.
- **`SELECT ... FROM pg_extension WHERE extname = $1` took no parameter.** The stand-in for an empty catalog drops the text that holds it. Parameters that the rewriting
  drops are now declared to the binder. Those catalogs have no columns here, so one without a type from the client is `text`, or `text[]` in `ANY`; PostgreSQL would
  say `oid` for some. `JdbcTest.aQueryOfAnEmptyCatalogKeepsItsParameters`.
