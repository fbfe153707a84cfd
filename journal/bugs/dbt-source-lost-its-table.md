# A second dbt source of one name turned the first one's models to an empty table (U3, N-O3)

**Found by** an independent test of the command line in a team's use (model-run).

**How it showed.** `shop.orders` was live as `orders`. With `market.orders` added, both kept their schemas, and an unedited model read a new, empty `shop.orders`.

**Cause.** Nothing records which source a bare table came from, and the doubt was settled by giving it to neither.

**Fix.** `RelationNames` refuses until one of the two has `keep_schema`. The same happened when a source gained `keep_schema`, or kept its schema and that changed.
So a live model is never turned from a live table to a new one that differs only in its schema.

An independent test of the operator's tools (model-run) found that a new source also took the bare name of a live *model*. Only a live table now counts.

**Tests.** Three in `DbtProjectTest`. **Cost.** Such a project needs one line of `meta`.

## What the first fix missed
Found by an independent test of it (model-run).

G8: the guard went by a model's name and direct inputs, and so missed renamed and ephemeral models. It now goes by the tables alone. Test: `DbtProjectTest`.
