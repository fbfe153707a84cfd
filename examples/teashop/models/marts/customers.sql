with spending as (
    select customer_id, count(*) as order_count, sum(amount) as lifetime_value
    from {{ ref('paid_orders') }}
    group by 1
)

select
    c.customer_id,
    c.name,
    countries.country,
    coalesce(spending.order_count, 0) as order_count,
    coalesce(spending.lifetime_value, 0) as lifetime_value
from {{ ref('stg_customers') }} as c
left join spending using (customer_id)
left join {{ ref('countries') }} as countries on countries.code = c.country_code
