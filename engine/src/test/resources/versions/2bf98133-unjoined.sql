-- The three plans are those of 2bf98133, with no rehearsal. The first is of this text, and its join to outbound is crossed.
-- The second adds sum(toll + origin) AS z to tolls, and the third removes its WHERE.
CREATE TABLE trips (id INT PRIMARY KEY, origin INT NOT NULL, dest INT NOT NULL, kg INT NOT NULL);
CREATE TABLE lanes (id INT PRIMARY KEY, origin INT NOT NULL, dest INT NOT NULL, toll INT NOT NULL);
CREATE MATERIALIZED VIEW inbound AS SELECT dest, origin, count(*) AS n FROM trips GROUP BY dest, origin;
CREATE MATERIALIZED VIEW outbound AS SELECT origin, dest, sum(kg) AS kg FROM trips GROUP BY origin, dest;
CREATE MATERIALIZED VIEW tolls AS SELECT l.dest, sum(toll) AS due FROM lanes l WHERE EXISTS (SELECT 1 FROM outbound o WHERE o.origin = l.origin AND o.dest = l.dest) GROUP BY 1;
