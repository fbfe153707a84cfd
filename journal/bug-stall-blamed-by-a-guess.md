# A long epoch or a pause made a healthy view fail (K7, M13)

When an epoch took 30 s, the coordinator set aside the views of whichever migration was running, with `XX000`. The cause could be another view, or a pause.

The length of an epoch no longer blames anything. A slow view is found by [its own processor time](bug-one-limit.md), and can be stopped.
The test is `OverrunTest.aLongEpochBlamesNoView`.
