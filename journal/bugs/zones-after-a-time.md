# S9: no `America/...` zone could follow a time, and other valid dates were called invalid

**How it showed.** `'2024-07-05 10:00:00 America/New_York'` gave `22007`. So did `ADT`, a leading weekday, `GMT+01:00`, `20240105T100000`, `240105` and the time `100000`.

**Cause.** `DateTimeText` took "am" for the half of the day, and "ad" for the era, also at the start of a word. It did not know the other forms.

**Fix.** Both must end a word, and those forms are read.

**Test.** The end of `expressions/cases.txt`. **Cost.** None.
