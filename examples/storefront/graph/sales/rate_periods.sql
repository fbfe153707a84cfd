CREATE MATERIALIZED VIEW rate_periods AS
SELECT currency_no, euros, quoted_on, coalesce(LEAD(quoted_on) OVER (PARTITION BY currency_no ORDER BY quoted_on), DATE '9999-01-01') AS replaced_on
FROM rates;
