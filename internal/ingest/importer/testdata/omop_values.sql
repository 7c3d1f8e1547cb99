-- Refills, routes and the values of a metastasis. They replace the patients of omop_conventions.sql.
TRUNCATE drug_exposure, measurement, observation;
ALTER TABLE observation ADD value_as_string varchar(60);
INSERT INTO concept VALUES (150, 'EHR dispensing record', 'Type Concept', '', '');

-- Values that affirm the metastasis (1 to 5), and that do not (6 to 8).
INSERT INTO measurement SELECT number, 120, NULL, '2020-01-01', 0, value
FROM unnest(ARRAY['Y', '1', 'Liver', 'pM1b', ' ', 'N', 'Not assessed']) WITH ORDINALITY AS item (value, number);
INSERT INTO observation VALUES (8, 120, NULL, '2020-01-01', 0, NULL, 'Ruled out');

INSERT INTO drug_exposure VALUES
  -- A renewed prescription (1), a dispensed fill (2), a prescription that another drug replaces (3), and one without a supply (4).
  (1, 106, '2020-02-01', '2020-03-01', 0, 131, 30, NULL, NULL, 5), (2, 106, '2020-02-01', '2020-03-01', 0, 150, 30, NULL, NULL, 5),
  (3, 106, '2020-02-01', '2020-03-01', 0, 131, 30, NULL, NULL, 5), (3, 10, '2020-04-01', '2020-04-01', 0, NULL, NULL, NULL, NULL, NULL),
  (4, 106, '2020-02-01', '2020-03-01', 0, 131, NULL, NULL, NULL, 5), (5, 100, '2020-02-01', '2020-02-01', 0, NULL, NULL, NULL, 'Sub-cutaneous', NULL);
INSERT INTO drug_exposure SELECT generate_series(1, 4), 106, '2020-07-25', '2020-07-25';
INSERT INTO drug_exposure SELECT generate_series(6, 8), 10, '2020-02-01', '2020-02-01';

-- A prescription that was stopped early (6), and one that a resumed drug replaces (7).
INSERT INTO drug_exposure VALUES
  (6, 106, '2021-02-01', '2021-02-10', 0, 131, 30, NULL, NULL, 11), (7, 106, '2021-02-01', '2021-03-02', 0, 131, 30, NULL, NULL, 11),
  (7, 10, '2021-05-01', '2021-05-01', 0, NULL, NULL, NULL, NULL, NULL);
INSERT INTO drug_exposure SELECT generate_series(6, 7), 106, '2021-12-01', '2021-12-01';

-- Unknown values concern only the later courses.
INSERT INTO measurement VALUES (8, 120, NULL, '2021-01-01', 0, 'Multiple'), (8, 120, NULL, '2021-01-02', 0, 'See report');
INSERT INTO drug_exposure VALUES (8, 10, '2021-02-01', '2021-02-01');

-- A depot every 182 days does not resume, so it ends no refills.
INSERT INTO concept VALUES (151, 'ENDOCRINE THERAPY', 'ATC', 'ATC 2nd', 'L02'), (152, 'leuprolide', 'RxNorm', 'Ingredient', '');
INSERT INTO concept_ancestor VALUES (151, 152), (152, 152);
INSERT INTO drug_exposure VALUES (5, 106, '2021-02-01', '2021-03-02', 0, 131, 30, NULL, NULL, 11);
INSERT INTO drug_exposure VALUES (5, 106, '2021-12-01', '2021-12-01'), (5, 152, '2021-02-01', '2021-02-01'), (5, 152, '2021-08-02', '2021-08-02');

-- Tablets without days_supply last 90 days, unless their type is an administration.
INSERT INTO concept VALUES (153, 'Claim', 'Type Concept', '', ''), (154, 'EHR administration record', 'Type Concept', '', '');
INSERT INTO drug_exposure SELECT person_id, 106, day, day, 0, type_id, NULL, NULL, 'Oral'
FROM (VALUES (1, 153), (4, 154)) AS patient (person_id, type_id), unnest(ARRAY[date '2022-02-01', '2022-05-03']) AS day;
