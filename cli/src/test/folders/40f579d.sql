-- The graph in 40f579d.tar.gz and ../backups/40f579d. It was first applied with CHAR(3) in place of CHAR(5).
-- The node's JDK had Asia/Almaty at +06, as those before 2024 did.
CREATE TABLE scans (id INT PRIMARY KEY, at TIMESTAMPTZ NOT NULL, note TEXT, depot TEXT, zip TEXT, body JSON);
CREATE TABLE staging.orders (id INT PRIMARY KEY);
CREATE TABLE marts.orders (id INT PRIMARY KEY);

CREATE MATERIALIZED VIEW by_depot AS SELECT depot, count(*) AS n FROM scans GROUP BY 1;
CREATE MATERIALIZED VIEW daily AS SELECT (at AT TIME ZONE 'Asia/Almaty')::date AS day, count(*) AS n FROM scans GROUP BY 1;
CREATE MATERIALIZED VIEW busiest AS SELECT max(n) AS n FROM daily;
CREATE MATERIALIZED VIEW spaced AS SELECT note ~ '\s' AS has_space, count(*) AS n FROM scans GROUP BY 1;
CREATE MATERIALIZED VIEW ranked AS
  SELECT id, row_number() OVER (PARTITION BY depot::char(5) ORDER BY id) AS place FROM scans WHERE zip ~ '^[0-9]{5}$';
CREATE MATERIALIZED VIEW staged AS
  SELECT count(*) AS n FROM marts.orders WHERE EXISTS (SELECT 1 FROM staging.orders WHERE staging.orders.id = marts.orders.id);
CREATE MATERIALIZED VIEW kinds AS SELECT id, body ->> 'kind' AS kind FROM scans;
