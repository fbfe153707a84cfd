# Forty machines, with one write window and credits

## The question
At `f18330ba` the 12 changes of `parcels` took 965 s on forty machines, writers fell to 1% of their rate, and over half the cores were idle.
The write window, credits on each node and scans by followers have since been tried only in the simulation, whose barriers and speeds are guesses, and on one machine, whose nodes are equally fast and share their cache.

Do writers keep their rate on real machines, and where does a change now wait? The slowest of forty sets each barrier, and copies grow with the shards, so a smaller cluster would not tell.
The run takes the same forty machines of 4 cores and one for the client, with 3 billion rows and 100,000 changes a second.
