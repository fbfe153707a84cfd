-- A constant pattern or field is either supported or refused when the view is planned.
--: apply
CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP);
CREATE MATERIALIZED VIEW v AS SELECT id, to_char(at, 'Mon DDth') AS day FROM t;
--: write
INSERT INTO t VALUES (1, '2026-03-02 10:00')
--: apply
CREATE MATERIALIZED VIEW v AS
SELECT to_char(at, 'FMDDTH DDDth YYYYth') AS day, EXTRACT(julian FROM at) AS moment, EXTRACT(julian FROM at::DATE) AS whole FROM t;
--: write
INSERT INTO t VALUES (2, '2011-01-11'), (3, '2023-01-23 23:59:59.5'), (4, '2001-04-22 12:00')
--: apply fails
CREATE MATERIALIZED VIEW v AS SELECT to_char(at, 'RM') FROM t;
--: apply fails
CREATE MATERIALIZED VIEW v AS SELECT date_trunc('fortnight', at) FROM t;
--: apply fails
CREATE MATERIALIZED VIEW v AS SELECT id FROM t WHERE at::TEXT !~ '(a)\1';
--: apply fails
CREATE MATERIALIZED VIEW v AS SELECT to_char(id, '9.99EEEE') FROM t;
--: apply fails
CREATE MATERIALIZED VIEW v AS SELECT to_char(id, '9.9.9') FROM t;
