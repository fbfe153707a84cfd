CREATE MATERIALIZED VIEW stg_exposures AS
SELECT DISTINCT ON (user_id, experiment) user_id, experiment, variant, exposed_at
FROM raw_exposures
ORDER BY user_id, experiment, exposed_at, id;
