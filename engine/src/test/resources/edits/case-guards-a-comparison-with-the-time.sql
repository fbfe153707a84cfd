-- CASE guards what is compared with the time.
--: apply
CREATE TABLE imports (id INT PRIMARY KEY, due TEXT);
CREATE MATERIALIZED VIEW pending AS
SELECT COUNT(*) AS n FROM imports WHERE CASE WHEN due ~ '^[0-9]{4}-' THEN due::DATE > current_date - 7 END;
--: write
INSERT INTO imports VALUES (1, '2999-01-01'), (2, 'unknown')
