# K11, A8, A9: the tables of a large load lag until it has ended (open)

**Problem.** A [large load](writes-beside-a-large-load.md) is applied to the live stores, so its tables and their views are read at the epoch before it.
Other writes to them are acknowledged and stay unseen until it ends (K11, A8). That epoch is only in the leaders' memory, so after a failover or a swap
those reads wait (A9). `CostlyLoadTest` shows both, in two tests that are expected to fail.
