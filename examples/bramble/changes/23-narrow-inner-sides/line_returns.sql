CREATE MATERIALIZED VIEW line_returns AS
SELECT s.line_id, s.seller_id, s.net, r.id AS refund_id, r.reason, r.amount AS refunded
FROM refunds r
RIGHT JOIN sold_lines s ON s.line_id = r.line_id AND r.reason IS DISTINCT FROM 'unwanted';
