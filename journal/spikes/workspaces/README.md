# Workspaces

Product analytics of a document editor, laid out as a dbt project: 33 views over 6 base tables, and 8 changes. It was written before any plan of it was seen, and then tuned for.

- **Data.** Nine rows in ten are tracked events and page views, with JSON, URLs and user agents as text. Some are sent twice. Accounts, pages and a few heavy users are skewed.
- **Graph.** Deduplication, casts and parsing; a wide union; sessions with an `md5` key; wide facts; distinct counts, funnels, retention and experiments.

The views in `graph/feeds` work out each row's time and user from its key. They stand for a loader, and are never changed.

```sh
scripts/bench-with-peers --duckdb-only --workload journal/spikes/workspaces --nodes 5 --rows 10000000 --rate 20000
```
