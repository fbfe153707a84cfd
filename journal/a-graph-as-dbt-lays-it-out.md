# What a graph paid for that is laid out as a dbt project

[`workspaces`](spikes/workspaces/README.md) was written before any plan of it was seen: staging, a wide union, sessions with an `md5` key, wide facts, and marts.
