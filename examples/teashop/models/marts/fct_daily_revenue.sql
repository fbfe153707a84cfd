{{ config(materialized='incremental', unique_key='order_date', alias='daily_revenue') }}

select order_date, count(*) as order_count, sum(amount) as revenue
from {{ ref('paid_orders') }}
{% if is_incremental() %}
where order_date >= (select max(order_date) from {{ this }})
{% endif %}
group by 1
