CREATE MATERIALIZED VIEW referrers AS
SELECT DISTINCT split_part(referrer, '/', 3) AS site, device
FROM visits;
