-- As 2bf98133 planned it, with no rehearsal. The joins to outbound are crossed.
-- 2bf98133-reworded.version is what that release made of it once outbound listed its keys as inbound does.
CREATE TABLE trips (id INT PRIMARY KEY, origin INT NOT NULL, dest INT NOT NULL, kg INT NOT NULL);
CREATE TABLE lanes (origin INT, dest INT, toll INT NOT NULL, PRIMARY KEY (dest, origin));
CREATE MATERIALIZED VIEW inbound AS SELECT dest, origin, count(*) AS n FROM trips GROUP BY dest, origin;
CREATE MATERIALIZED VIEW outbound AS SELECT origin, dest, sum(kg) AS kg FROM trips GROUP BY origin, dest;
CREATE MATERIALIZED VIEW read_directly AS SELECT t.id, o.kg FROM trips t JOIN outbound o USING (origin, dest);
CREATE MATERIALIZED VIEW stored AS SELECT sum(l.toll * o.kg) AS due FROM outbound o LEFT JOIN lanes l USING (origin, dest);
CREATE MATERIALIZED VIEW below AS SELECT due, count(*) FROM stored GROUP BY due;
CREATE MATERIALIZED VIEW checked AS SELECT l.toll / (o.kg - 10) AS rate FROM outbound o LEFT JOIN lanes l USING (origin, dest);
CREATE MATERIALIZED VIEW heavy AS SELECT origin, dest, sum(kg) AS kg FROM trips WHERE kg > 100 GROUP BY origin, dest;
CREATE MATERIALIZED VIEW right_read AS SELECT t.id, h.kg FROM trips t JOIN heavy h ON h.origin = t.dest AND h.dest = t.origin;
CREATE MATERIALIZED VIEW right_stored AS SELECT sum(l.toll * h.kg) AS due FROM lanes l JOIN heavy h USING (origin, dest);
