# M14: `apply` exited with 1, and the change was live

**How it showed.** `apply --track` in a folder that cannot be written said that nothing had changed, and the table was dropped.

**Cause.** The base was first written after the migration had begun, and any exception became exit 1.

**Fix.** The base is tried before the request is sent. Once a migration has begun, every failure of `apply`, `revert` or `wait` is
exit 5 and names its number. So is an error that follows a try of `apply`, `promote` or `cancel` whose outcome is unknown.

**Test.** `SecondThoughtsIT.aBaseThatCannotBeWrittenStopsAnApplyBeforeItBegins` and `aFailureAfterTheMigrationHasBegunDoesNotSayThatNothingChanged`.

**Cost.** None.
