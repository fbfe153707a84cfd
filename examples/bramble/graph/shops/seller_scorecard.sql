CREATE MATERIALIZED VIEW seller_scorecard AS
SELECT s.id AS seller_id, s.shop_name, s.country, s.tier, COALESCE(t.net, 0) AS net, t.last_sale, r.returned
FROM sellers s
LEFT JOIN seller_totals t ON t.seller_id = s.id
LEFT JOIN seller_returns r ON r.seller_id = s.id
WHERE NOT s.is_suspended;
