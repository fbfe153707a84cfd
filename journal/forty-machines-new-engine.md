# The new engine on forty machines

## The question
With lookups and run files, does work spread evenly over forty machines, and what is the next bottleneck?

One machine cannot say. With 160 shards on it, the fullest shard had 1.08 times the median's index values, but it holds only some 100M rows, and its nodes
share cores, disk and a loopback link. That hid the skew, the slow loads and the false alarms of `3e0d3305`. The run to compare with had a billion rows of `parcels`
on forty machines of 4 cores, and costs that grow with the square of the nodes show only at that size. So this run takes the same forty, and one for the client.
