teashop:
  target: local
  outputs:
    local:
      type: postgres
      host: 127.0.0.1
      port: 5433
      user: shunt
      password: ""
      dbname: shunt
      schema: analytics
