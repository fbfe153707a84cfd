# A right plan failed its rehearsal, if a window read an `md5`

**Who found it.** A benchmark of a [new graph](../a-graph-as-dbt-lays-it-out.md) (model-run).

**How it showed.** A new threshold for sessions took 10 s, of which 2 went to a second plan and its rehearsal, and more to the stores that this plan built anew. The answers were right.

**Cause.** A rehearsal puts another function in place of `md5`, in the definitions and in the stores' inputs. A stack's calls have formulas too, and kept the true one. So `count(DISTINCT session_id)` differed.
The truth value `f` also passed for a part of a hash that the graph looks for, which made most hashes equal.

**Fix.** `Excerpt.rewrite` changes the calls too, and `EasyHash` passes over truth values.

**Test.** `RehearsingPlannerTest.aHashThatAWindowReadsIsNoDifference`.

**Cost.** None.
