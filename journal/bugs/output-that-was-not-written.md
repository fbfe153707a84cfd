# Failed output went unnoticed, and some errors lacked their format (U9, U10)

**Found by** an independent test of a team's daily use (model-run).

**How it showed.** `shunt export > /dev/full` exited with 0. `--json` printed no object for a misspelt flag, and `plan --format markdown` no comment for a bad `shunt.toml`.

**Cause.** Nothing asked the standard output whether it had failed. Errors that were thrown passed by the code that formats them.

**Fix.** A command that only prints exits with 1 if its output failed. One that changes something says so too, but keeps its exit code, which tells whether the change was made.
Mistakes in flags, and exceptions of `plan`, are printed in the format that was asked for.

**Test.** `FailedOutputIT`. **Cost.** None.
