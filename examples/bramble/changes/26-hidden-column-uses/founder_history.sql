CREATE MATERIALIZED VIEW founder_history AS
SELECT b.id AS buyer_id, b.country,
       (SELECT COUNT(*) FROM live_orders o WHERE o.buyer_id = b.id AND o.status = 'delivered') AS purchases,
       (SELECT MAX(r.written_at) FROM reviews r WHERE r.buyer_id = b.id) AS last_review
FROM buyers b
WHERE b.membership = 'prime' AND b.signed_up_on < DATE '2022-02-01';
