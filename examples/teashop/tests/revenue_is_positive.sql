select * from {{ ref('fct_daily_revenue') }} where revenue <= 0
