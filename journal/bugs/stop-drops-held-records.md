# N-C1: a stop at a bad record dropped the records before it

**Found by** an independent test of clients and connectors (model-run), at `b213ac10`.

**How it showed.** A topic's first 1,000 records left out `note`, and the first that had it was too long. After the column was widened, the table had 2 rows of 1,002.

**Cause.** Records are held in an open transaction until each column has had a field. The bad record ended the holding and then failed. The commit before the stop had the offsets
of the held records, and dropped their rows as an unfinished transaction.

**Fix.** `TopicReader.commit` ends the transaction itself, so its offsets and its rows always agree.

**Test.** `KafkaSourceIT.aStopAtTheFirstRecordThatHasAFieldLosesNoneBeforeIt`.

**Cost.** None.
