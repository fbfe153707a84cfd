# I4, in part: Debezium turned MySQL's year 1 into 2001

**Found by** an independent test of sources (model-run), at `b213ac10`.

**How it showed.** `0001-01-01` became `2001-01-01`, with every demanded setting.

**Cause.** The connector's `enable.time.adjuster` is on by default.

**Fix.** It must be `false` if a followed column here is a `DATE` or a timestamp. See [how the demand is phased in](../facts-of-the-origins-catalog.md).

**Test.** `ConnectorCheckTest.mysqlsConnectorMustLeaveEarlyYearsAloneIfADateIsFollowed`.

**Cost.** A step in the upgrade.

**Left.** Zero dates, `FLOAT` in a snapshot, an array's lower bound, and a date that is followed as text. No record or setting tells of the first three.
