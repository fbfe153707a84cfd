CREATE MATERIALIZED VIEW line_returns AS
SELECT s.line_id, s.seller_id, s.net, r.id AS refund_id, r.reason, r.amount AS refunded
FROM sold_lines s
LEFT JOIN refunds r ON r.line_id = s.line_id;
