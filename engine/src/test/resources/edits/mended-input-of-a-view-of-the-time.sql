-- A view that is joined to the clock must not keep the checks of its input's old definition.
--: apply
CREATE TABLE legs (id INT PRIMARY KEY, depot INT, at TIMESTAMPTZ, km INT, hours INT);
CREATE MATERIALIZED VIEW trips AS SELECT id, depot, at, km / hours AS speed FROM legs;
CREATE MATERIALIZED VIEW recent AS SELECT depot, COUNT(*) AS n FROM trips WHERE at > now() - INTERVAL '7 days' GROUP BY depot;
CREATE MATERIALIZED VIEW today AS SELECT COUNT(*) AS n FROM legs WHERE at >= current_date;
--: write
INSERT INTO legs VALUES (1, 1, '2999-01-01', 100, 2)
--: apply
CREATE MATERIALIZED VIEW trips AS SELECT id, depot, at, km / NULLIF(hours, 0) AS speed FROM legs;
CREATE MATERIALIZED VIEW recent AS SELECT depot, COUNT(*) AS n FROM trips WHERE at > now() - INTERVAL '7 days' GROUP BY depot;
CREATE MATERIALIZED VIEW today AS SELECT COUNT(*) AS n FROM legs WHERE at >= current_date;
--: write
INSERT INTO legs VALUES (2, 1, '2999-01-01', 100, 0)
