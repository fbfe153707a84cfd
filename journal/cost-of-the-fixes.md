# What the fixes cost

`shunt bench --workload examples/larkspur --nodes 5 --rows 20000000 --rate 60000` on 32 idle cores, alternately, three times each. All runs held the rate, and broke no invariant. `parcels` is not measured, and no cause was traced.

| | `b213ac10` | `f6332934` |
|---|---|---|
| First build, s | 8.40, 7.23, 7.04 | 9.69, 9.94, 9.67 |
| All 14 changes, s | 11.19, 10.74, 11.48 | 10.79, 11.41, 11.10 |
| Steady: p99 of acknowledgements, ms | 43, 48, 44 | 48, 154, 49 |
| During changes: the same | 74, 65, 74 | 166, 185, 178 |
| During changes: worst lag, ms | 949, 884, 1,086 | 975, 899, 907 |
