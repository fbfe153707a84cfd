# Everyday functions are formulas over a few new ones

**Problem.** Of 30 views as analysts write them, six were refused for `json_agg`, `jsonb_object_agg`, `jsonb_to_recordset`, `format`, `to_char` of a number,
an array of percentiles and `now() - at > INTERVAL` (an independent test, model-run).

**Design.** No operator or store is new, so the planner's rules and costs hold as they are.

| Written | Becomes |
|---|---|
| `json_agg`, `json_object_agg`, `json_build_object`, a whole row | `to_json` of each part, gathered as by `array_agg`, and joined in one of six layouts. A `json` keeps its spaces, and PostgreSQL puts them differently in each function |
| `jsonb_to_recordset` | The rows of `unnest`, with `->>` and a cast for each column |
| An array of percentiles | One percentile for each fraction, so each keeps the group's distinct values again |
| `now() - at > INTERVAL '1 day'` | `now() - INTERVAL '24 hours' > at`, only in a view that would otherwise store the age. Intervals compare by days of 24 hours, so the cutoff that one would write by hand differs on two days a year |

Each formula holds a function of feature level 6, even where older ones would have done, since an older coordinator could not bind the view's text again.

**Evidence.** `AgreementWithPostgresTest` draws 4,000 calls of `to_char`, `format` and the JSON writers, among them patterns of random marks, for 24 rows each.
Aggregates and rows run as queries and as views (`queries.sql`).

**What the tests found.** An `INT` chose the overload for doubles, and lost decimals after the 15th digit. A key that failed under lenient evaluation
became `{null : 1}`, which is no JSON and broke the next `->`; such an object is now NULL.

**A wrong guess.** An edit of an age's bound seemed to give the old count after its swap. The test's rig had read the new version by the old one's
numbering of accumulators, which a cluster does not.

**Left out.** `L`, `V`, `EEEE`, `RN` and `TH` in `to_char`. A whole row on the optional side of an outer join needs a key, to tell it from a row of NULLs.

**Large groups.** One group of 27 MB under `json_agg` or `array_agg` ended a node of 1.5 GB, and again after each rebuild; 0.5 survived the same write. The gathered array is the key
of a `MAX`, and thread dumps showed two sorts, a checkpoint and a merge encoding it at once. A group of over 1 MB now reserves twelve times its size. On that node 14 MB stay fresh,
19 MB are set aside, and 27 MB fail the view (one run each). The copies themselves are still uncounted, so many such groups at once may still fill a heap. The real cure is not to store a result as a key.
