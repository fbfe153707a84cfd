# A slot that was advanced during a copy left a gap

**Found by** an independent test (model-run) of 0.6: X1. 0.5 has it too.

**How it showed.** A row was updated while the source copied, and the idle slot was advanced. The update never came, and the source was `streaming`.

**Cause.** The slot was checked before the copy, and held only after it. PostgreSQL begins a stream at the slot's place if that is past the one asked for.

**Fix.** Once the stream holds the slot, its place is read again. If it has moved, the run ends before it commits or confirms anything. The next run copies again, or stops if a committed table has lost changes.

**Test.** `OriginKeysAndSlotTest.aSlotThatIsAdvancedDuringACopyStopsTheSource`.

**Cost.** One query for each run.
