CREATE TABLE shops (id BIGINT PRIMARY KEY, region TEXT NOT NULL, city TEXT, size INT NOT NULL);
CREATE TABLE orders (
    id BIGINT PRIMARY KEY,
    shop BIGINT NOT NULL,
    clerk BIGINT,
    status TEXT NOT NULL,
    channel TEXT,
    placed TIMESTAMP NOT NULL,
    quantity INT NOT NULL,
    discount INT,
    amount NUMERIC(7,2) NOT NULL,
    weight DOUBLE PRECISION,
    wait INTERVAL
);
CREATE TABLE refunds (id BIGINT PRIMARY KEY, order_id BIGINT NOT NULL, cause TEXT, amount NUMERIC(7,2) NOT NULL);
