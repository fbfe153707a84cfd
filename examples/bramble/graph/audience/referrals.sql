CREATE MATERIALIZED VIEW referrals AS
SELECT host.id AS host_id, COUNT(*) AS guests, BOOL_OR(guest.membership = 'prime') AS any_prime
FROM buyers host
JOIN buyers guest ON guest.referrer_id = host.id
GROUP BY host.id;
