with source as (
    select * from {{ source('shop', 'orders') }}
)

select
    id as order_id,
    customer_id,
    status,
    (amount_cents / 100.0)::numeric(16, 2) as amount,
    ordered_at::date as order_date
from source
