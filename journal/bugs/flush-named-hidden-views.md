# `FLUSH` named views that its user may not see (R3-10)

**Who found it.** An independent test of rights (model-run). Its warning listed every view that was catching up, to a user with no right at all.

**Fix.** It waits for, and names, only those on which the user has a privilege. **Test.** `GuardedServerTest.aFlushNamesNoViewThatItsUserMayNotSee`, which fails without the fix.
