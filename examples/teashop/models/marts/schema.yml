version: 2

models:
  - name: customers
    columns:
      - name: customer_id
        data_tests: [not_null]
