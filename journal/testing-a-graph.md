# Testing a graph before it goes live

**Problem.** A trial as a new user (model-run) found no way to test SQL but on a cluster, and dbt's tests were ignored.

## Unit tests
| Option | Verdict |
|---|---|
| A throwaway node | Seconds to start, and a view cannot be given rows, which is how dbt's tests isolate a model |
| The rehearsal's sandbox, with the real planner | The same trouble with views, and limits that are meant for a few dozen rows |
| **The operators of ad hoc queries, over lists of rows** | Chosen. It is the oracle of the rehearsal and of `verify`, which hold the engine to it. `GivenRows` is the rehearsal's own snapshot, moved out |

**The YAML is read, and not dbt's manifest,** so that one reader serves both kinds of graph, and an edited test needs no `dbt compile`.
We use SnakeYAML's nodes, and not Jackson's tree as elsewhere. That would type scalars before the column's type is known, so that `1.10` in a text column became `1.1`. It also has no line numbers, and does not resolve anchors.

**Data tests are not `tests/*.sql`.** Every `.sql` file below a graph is a definition. To pass over a folder named `tests` would drop the views of anybody who has one.

**Stricter than it need be, on purpose:** an unknown key, an input that is never read, a table that is not given and a run of no tests are all errors. Each would otherwise leave a test that passes and checks less than it seems to.

## Data tests
| Option | Verdict |
|---|---|
| A step of the migration, run by the coordinator | It would outlive the command, but needs a new kind of record, and runs users' queries without their session's rights and limits |
| **A hold, queries, and then `promote` or `cancel`** | Chosen. It adds no state, and whatever is cut short leaves the old version live |

`SET search_path = held` was the first idea for the names. It leaves `marts.orders` and `public.orders` at the live version, and dbt qualifies its names, so those tests would have passed for the wrong rows. The parser's
own list of a query's inputs says where `held.` goes, and leaves the names of `WITH` queries alone.

A test that cannot run keeps the hold, so that a typing error does not cost a long build.

**Not done:** dbt itself was not run. The manifest of the tests follows its schema.
