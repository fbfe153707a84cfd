CREATE MATERIALIZED VIEW stg_titles AS
SELECT id AS title_id, name AS title_name, genre, minutes * 60 AS runtime_s, is_original FROM titles;
