INSERT INTO t VALUES (1, 1, 10, 'apple', 1.50, true, '2024-01-31'), (2, 1, 20, 'Banana', 2.25, false, '2024-02-29'),
  (3, 2, NULL, NULL, NULL, NULL, NULL), (4, NULL, 10, ' a_b% ', -3.00, true, '2023-12-01'), (5, 3, 2, '', 0, false, '2024-01-31'),
  (6, 0, 1, 'apple', 100.10, NULL, '2020-06-15'), (7, NULL, NULL, 'x', 1.50, true, NULL);
INSERT INTO u VALUES (1, 1, 1, 'apple', 0.5, '2024-01-31 10:20:30'), (2, 1, NULL, 'x', 2, NULL), (3, 2, 3, NULL, NULL, '2024-02-29'),
  (4, NULL, 2, 'b', -1.25, '2023-01-01 23:59:59.5'), (9, 4, 1, 'x', 8, '2024-01-31');
INSERT INTO w VALUES (1, 1, 1), (1, 2, NULL), (2, 1, 2), (2, 2, 2), (3, 0, 5), (0, 3, 1);
INSERT INTO "Odd Name" VALUES (1, 'one', 2, 3);
INSERT INTO staging.t VALUES (1, 11), (9, 99);
