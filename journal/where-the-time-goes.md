# Where the time goes on forty machines

## The questions
[The last run](forty-machines-with-one-window.md) took 260 s for the 12 changes of `parcels`, and did not hold the rate. Its timeline names only each stage's busiest node.

1. How far is that from what the machines could do, and is the rest computing, waiting or a long tail?
2. Do the two fixes since then give writers their rate? If not, which node's work holds them, and is it work that fewer rows would lessen?

The slowest of forty sets each barrier, and copies grow with the shards, so a smaller cluster would not tell. The run has forty machines of 4 cores and one for the client, 3 billion rows and 100,000 changes a second.
