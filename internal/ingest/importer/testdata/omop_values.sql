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
