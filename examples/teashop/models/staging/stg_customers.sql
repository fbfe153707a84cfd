select id as customer_id, name, upper(country_code) as country_code
from {{ source('shop', 'customers') }}
