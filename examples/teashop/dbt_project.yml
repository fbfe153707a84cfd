name: teashop
version: "1.0.0"
profile: teashop

models:
  teashop:
    staging:
      +materialized: view
      +schema: staging
    marts:
      +materialized: table
