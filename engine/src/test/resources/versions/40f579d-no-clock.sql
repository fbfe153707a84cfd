-- As 40f579d.sql. That release dropped the order, and so gave the version no clock.
CREATE TABLE events (id INT PRIMARY KEY, at TIMESTAMPTZ NOT NULL);
CREATE MATERIALIZED VIEW plain AS SELECT count(*) FROM (SELECT at FROM events) e;
CREATE MATERIALIZED VIEW listed AS SELECT array_agg(id) FROM (SELECT id FROM events ORDER BY id DESC) o;
CREATE MATERIALIZED VIEW by_age AS SELECT array_agg(id) FROM (SELECT id FROM events ORDER BY now() - at) o;
