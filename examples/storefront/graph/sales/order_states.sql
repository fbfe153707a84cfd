CREATE MATERIALIZED VIEW order_states AS
SELECT state, COUNT(*) AS orders FROM orders GROUP BY state;
