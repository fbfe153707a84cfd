# One row held up all views for 12 to 25 s (L1, L2, L3, F4, K46)

**Who found it.** An independent test (model-run). F4 was seen on forty machines.

**How it showed.** A write to an unrelated table did not show, while its view said `fresh`.

| | The write | Lag in 0.6 | Now |
|---|---|--:|--:|
| L1 | One back-dated row below 20 running totals | 20.6 s | 3.5 s |
| L2 | One below a running deviation of 4M rows, on a node of eight cores | 17 to 22 s | 4.3 s |
| L3 | Twenty inserts a second into four `jsonb_agg` of 3 MB | 22 to 25 s | 7.4 and 7.5 s, on shared cores |
| F4 | A repricing | 10.6 s | Not run |

The new figures are single runs on shared cores.

**Cause.** The limit counted work, grew with the node's cores, and began anew for each try. Only the stores that had run were blamed, so each view cost a try. A failed epoch was split
if it held any other transaction, so the same row ran up to the limit twice. And nothing bounded the parts together. Only an untried transaction of over 1,000 rows had a limit in time.

In L3, each comparison of two gathered arrays encoded both, and unpacked every JSON value in them to do so. A row's price never rose above a thousandth of its epoch, so writers were not slowed.

**Fix.** [One allowance](../one-deadline.md) for all tries, parts and views. Arrays are compared element by element, and a stored JSON value is turned into a key without being unpacked. The keys of the last few very long arrays are remembered (`LongKeys`).
That left 11 to 15 s. Remembering them with their escapes gave 8.8 s, and making `to_jsonb` of such an array from its elements' bytes 7.4 s.
Where epochs take over a second, a price rises until it leaves room for fewer rows, down to one.

**Tests.** `OneDeadlineTest`, `DeadlineTest`, `WriteWindowTest.aFewRowsThatTakeSecondsSlowTheirWriters` and `CodecsTest.soDoStoredValuesAndLongArraysOfThem`.

**Cost.** A write that took 3 to 7 s, and passed, now sets its views aside. If two tries find costly views, cheap ones over the same tables fall behind with them.
Writers whose every epoch takes 2 s, however few its rows, get about one transaction into each.

**Still open.** `SlowedWritersTest.evenIfThoseCameJustBefore` (K46) stays expected to fail. Its epoch now has an allowance, but the simulation charges its time for the written rows, outside the engine,
and so charges it in full whatever is aborted or set aside. Only holding back every large transaction's answer would pass it, at a large cost to their writers' rate.
On cores that others take, a write can still pass 10 s (`DeadlineTest.aCostlyWriteOnAQuarterOfACoreIsStoppedWithinTenSeconds`, expected to fail).
L3 was not run on quiet ones, and its aim of 5 s is not met. Gathering takes 3% of the node's time. Reading a group's old array from among its versions takes 22%, and saving and merging them 17%: each is a key of megabytes, with the same bytes again behind it.
A `MAX` that keeps its values in no order would drop the key, but is a new layout of a store, and was not built.
K50's bad row is bound by the same allowance, but still reaches every outer row.
