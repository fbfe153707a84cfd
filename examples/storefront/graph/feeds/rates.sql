-- One quote a week for each currency.
CREATE MATERIALIZED VIEW rates AS
SELECT CAST(id % 6 AS INT) AS currency_no, DATE '2026-02-20' + CAST(id / 6 * 7 AS INT) AS quoted_on, euros
FROM rate_draws;
