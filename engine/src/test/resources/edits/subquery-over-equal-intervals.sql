-- '1 month' equals '30 days', but a subquery can tell them apart.
--: apply
CREATE TABLE plans (id INT PRIMARY KEY, starts DATE, term INTERVAL);
CREATE TABLE visits (day DATE PRIMARY KEY);
CREATE MATERIALIZED VIEW covered AS
SELECT id, (SELECT COUNT(*) FROM visits WHERE day <= starts + term) AS visits FROM plans;
--: write
INSERT INTO plans VALUES (1, '2024-01-01', '1 month'), (2, '2024-01-01', '30 days'); INSERT INTO visits VALUES ('2024-02-01')
