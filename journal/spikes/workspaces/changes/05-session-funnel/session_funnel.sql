CREATE MATERIALIZED VIEW session_funnel AS
WITH steps AS (
  SELECT session_id, min(event_date) AS session_date,
    min(CASE WHEN event_name = 'search_performed' THEN event_at END) AS searched_at,
    min(CASE WHEN event_name = 'document_opened' THEN event_at END) AS opened_at,
    max(CASE WHEN event_name = 'document_edited' THEN event_at END) AS edited_at
  FROM fct_events
  GROUP BY session_id
)
SELECT session_date, count(searched_at) AS searched, count(*) FILTER (WHERE opened_at > searched_at) AS opened,
  count(*) FILTER (WHERE opened_at > searched_at AND edited_at > opened_at) AS edited
FROM steps
GROUP BY session_date;
