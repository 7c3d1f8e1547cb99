-- Rows as an ETL writes them that follows the OHDSI vocabularies. They replace the patients of omop.sql.
TRUNCATE condition_occurrence, drug_exposure, measurement, visit_occurrence, death;
INSERT INTO concept VALUES
  (0, 'No matching concept', 'None', 'Undefined', ''),
  (100, 'trastuzumab', 'RxNorm', 'Ingredient', ''), (101, 'fam-trastuzumab deruxtecan-nxki', 'RxNorm', 'Precise Ingredient', ''),
  (102, 'component', 'RxNorm', 'Clinical Drug Comp', ''), (103, 'Enhertu', 'RxNorm', 'Branded Drug', ''),
  (104, 'Efudex', 'RxNorm', 'Branded Drug', ''), (105, 'Topical Cream', 'RxNorm', 'Dose Form', ''), (106, 'erlotinib', 'RxNorm', 'Ingredient', ''),
  (107, 'trifluridine', 'RxNorm', 'Ingredient', ''), (108, 'tipiracil', 'RxNorm', 'Ingredient', ''), (109, 'Lonsurf', 'RxNorm', 'Branded Drug', ''),
  (110, 'ethinyl estradiol', 'RxNorm', 'Ingredient', ''),
  (120, 'Metastasis to liver', 'Cancer Modifier', 'Metastasis', ''), (121, '', 'ICD10CM', '', 'C77.1'), (122, '', 'Cancer Modifier', '', 'c-AJCC/UICC-M1b'),
  (130, 'Patient self-report', 'Type Concept', '', ''), (131, 'EHR prescription', 'Type Concept', '', ''),
  (132, 'Absent', 'SNOMED', '', ''), (133, 'Subcutaneous', 'SNOMED', '', ''), (134, 'Indeterminate', 'SNOMED', '', ''),
  (140, 'KRAS transcript: Substitution in position 34 of G replaced by T measurement', 'OMOP Genomic', 'Gene RNA Variant', '');
UPDATE concept SET concept_class_id = 'Gene Protein Variant' WHERE concept_id IN (40, 41);
INSERT INTO concept_ancestor SELECT concept_id, concept_id FROM concept WHERE concept_id >= 100;
INSERT INTO concept_ancestor VALUES (1, 100), (100, 102), (100, 103), (102, 103), (13, 104), (1, 106), (1, 107), (107, 109), (108, 109), (1, 110);
INSERT INTO concept_relationship VALUES (101, 100, 'Form of'), (102, 101, 'Has precise ing'), (104, 105, 'RxNorm has dose form');
INSERT INTO visit_occurrence SELECT generate_series(1, 14), '2023-01-01';
INSERT INTO condition_occurrence SELECT generate_series(1, 14), 20, 0, '2020-01-01';

-- The metastasis is a standard concept (1), a source code in observation (2), an M category (3), or denied, nodal and undated (4).
INSERT INTO measurement VALUES (1, 120, NULL, '2020-01-01'), (3, 122, NULL, '2020-01-01'), (4, 30, 132, '2020-01-01'), (4, 120, NULL, '1900-01-01');
INSERT INTO measurement VALUES (4, 120, NULL, '2020-01-01', 121);
INSERT INTO observation VALUES (2, 0, NULL, '2020-01-01', 22);
INSERT INTO drug_exposure SELECT generate_series(1, 5), 10, '2020-02-01', '2020-02-01';
-- That of patient 5 is coded 40 days after the regimen's first drug, and 19 after its second.
INSERT INTO measurement VALUES (5, 120, NULL, '2020-03-12');
INSERT INTO drug_exposure VALUES (5, 11, '2020-02-22', '2020-02-22');
INSERT INTO measurement SELECT generate_series(6, 14), 120, NULL, '2020-01-01';

INSERT INTO drug_exposure VALUES
  -- A conjugate as a product (6) and as a source concept (7), and the plain antibody (8).
  (6, 103, '2020-02-01', '2020-02-01', 0, NULL, NULL, NULL, NULL), (7, 100, '2020-02-01', '2020-02-01', 0, NULL, NULL, 101, NULL),
  (8, 100, '2020-02-01', '2020-02-01', 133, NULL, NULL, NULL, NULL),
  -- Patient 8 also has a cream by its form and by its source route, and a contraceptive.
  (8, 104, '2020-05-01', '2020-05-20', 0, NULL, NULL, NULL, NULL), (8, 13, '2020-05-01', '2020-05-20', 0, NULL, NULL, NULL, 'TOPICAL'),
  (8, 110, '2020-05-01', '2020-05-20', 0, NULL, NULL, NULL, NULL),
  -- An open end (9), a reported drug (10), an unused supply (11), refills whose end is their start (12), and a combination product (13).
  (9, 10, '2020-02-01', '2099-12-31', 0, NULL, NULL, NULL, NULL), (10, 10, '2020-02-01', '2020-02-01', 0, 130, NULL, NULL, NULL),
  (11, 106, '2020-02-01', '2020-04-30', 0, 131, NULL, NULL, NULL),
  (12, 106, '2020-02-01', '2020-02-01', 0, 131, 90, NULL, NULL), (12, 106, '2020-05-10', '2020-05-10', 0, 131, 90, NULL, NULL),
  (13, 109, '2020-02-01', '2020-02-01', 0, NULL, NULL, NULL, NULL), (14, 10, '2020-02-01', '2020-02-01', 0, NULL, NULL, NULL, NULL);
-- Patient 14 has a variant without a value and with its transcript, and an indeterminate one.
INSERT INTO measurement VALUES (14, 40, NULL, '2020-01-20'), (14, 140, 0, '2020-01-20'), (14, 41, 134, '2020-01-20');
