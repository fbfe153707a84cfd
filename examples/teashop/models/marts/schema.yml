version: 2

models:
  - name: customers
    columns:
      - name: customer_id
        data_tests: [not_null]

unit_tests:
  - name: only_paid_orders_count
    model: fct_daily_revenue
    given:
      - input: source('shop', 'orders')
        rows:
          - {id: 1, status: paid, amount_cents: 450, ordered_at: 2026-04-07 09:05:00}
          - {id: 2, status: paid, amount_cents: 300, ordered_at: 2026-04-07 17:30:00}
          - {id: 3, status: refunded, amount_cents: 900, ordered_at: 2026-04-07 18:00:00}
    expect:
      rows:
        - {order_date: 2026-04-07, order_count: 2, revenue: 7.5}
