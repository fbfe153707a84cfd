CREATE MATERIALIZED VIEW raw_exposures AS
SELECT id, 1 + user_seed % (id + 40) AS user_id, experiment, variant, TIMESTAMP '2026-03-01' + CAST(trunc(15000 * sqrt(id)) AS INT) * INTERVAL '1 second' AS exposed_at
FROM exposure_draws;
