# Streaming

A video service's player beacons: 20 views over 5 base tables, and 7 changes. **Nothing has been tuned for it**, so it tells how a graph of events fares that we have not seen.

- **Data.** Four rows in five are beacons, twelve to a playback. Some are sent twice. Titles, edges and shelves are skewed.
- **Graph.** Deduplication and parsing; windows within a playback; playbacks by a text key; sittings; distinct counts, a funnel and retention.

The views in `graph/feeds` work out each row's time, viewer and title from its key. They stand for a loader, and are never changed.

```sh
scripts/bench-with-peers --duckdb-only --workload journal/spikes/streaming --nodes 5 --rows 10000000 --rate 20000
```
