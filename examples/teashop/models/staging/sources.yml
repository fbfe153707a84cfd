version: 2

sources:
  - name: shop
    schema: raw
    tables:
      - name: customers
        identifier: raw_customers
        config:
          meta: {primary_key: id}
        columns:
          - {name: id, data_type: bigint}
          - {name: name, data_type: text}
          - {name: country_code, data_type: text}
      - name: orders
        identifier: raw_orders
        config:
          meta: {primary_key: id}
        columns:
          - {name: id, data_type: bigint}
          - {name: customer_id, data_type: bigint}
          - {name: status, data_type: text}
          - {name: amount_cents, data_type: integer}
          - {name: ordered_at, data_type: timestamp}
