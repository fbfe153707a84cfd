-- WHERE comes before a function in FROM.
--: apply
CREATE TABLE events (id INT PRIMARY KEY, kind TEXT, payload JSONB);
CREATE MATERIALIZED VIEW items AS SELECT id, item FROM events, jsonb_array_elements(payload) item WHERE kind = 'order';
--: write
INSERT INTO events VALUES (1, 'order', '[1]'), (2, 'ping', '{"a": 1}')
