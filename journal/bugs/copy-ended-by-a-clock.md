# After a clock had been ahead, a topic passed for copied before it was read

**Found by** an independent test (model-run) of 0.6: C17.

**How it showed.** A live view swapped over a part of an added topic, and was `fresh`. The source's lag stayed 0.

**Cause.** "Read to its end" compared the time at which reading began with the time up to which the source was current, and that had been saved from the future.

**Fix.** The position says whether a topic is copied. That is set once all offsets have landed that it had when the run began. A saved time is capped at the present when a run begins.
A source that follows Debezium's origin still goes by the time up to which its connector is proven, which that cap makes a time of this run.

**Tests.** `OffsetsTest.aTopicThatIsUnreadIsNotCopiedWhateverTheClockSaid` and `LagClockTest`.

**Cost.** One field in the position.
