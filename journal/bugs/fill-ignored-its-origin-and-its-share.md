# K47: the fill of a source's column ignored its origin's speed and `--cpu-share`

**Found by** a review of the known limits (model-run), at `b213ac10`.

**How it showed.** A slow origin, or a topic with many records for each row, took an admitted change past its window. `--cpu-share` changed neither the fill nor its estimate.

**Cause.** The estimate had only the table's size here, and the source knew nothing of the migration's budget.

**Fix.** Admission times the first ranges of the table, or the first records of the topic, and adds that rate for all rows or offsets. `FillPace` rests after each step, so that the fill works for only its share of the time,
and the estimate is divided by the share. We did not give the fill a rate of rows, as backfills have: it runs on one thread and mostly waits for its origin, so only its time is known.

**Cost.** `plan` and `apply` each take up to about a second more, and up to 10 s at an origin that hangs. A compacted topic is estimated by its offsets, though the sample passes the emptied ones quickly too.

**Left.** An origin that is locked or out of reach gives no sample.

**Tests.** `SourceFillIT.aSlowOriginIsTimedBeforeTheFillIsAdmitted` and `aShareSlowsTheFillAndItsEstimate`; `KafkaSourceIT.aFillIsEstimatedByTheTopicsRecordsAndNotByItsRows`.
