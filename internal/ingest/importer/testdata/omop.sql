-- The columns of OMOP CDM 5.4 that deploy/omop/cases.sql reads, with invented concept ids and patients.
CREATE TABLE concept (concept_id integer, concept_name varchar(255), vocabulary_id varchar(20), concept_class_id varchar(20), concept_code varchar(50));
CREATE TABLE concept_ancestor (ancestor_concept_id integer, descendant_concept_id integer);
CREATE TABLE concept_relationship (concept_id_1 integer, concept_id_2 integer, relationship_id varchar(20), invalid_reason varchar(1));
CREATE TABLE condition_occurrence (person_id integer, condition_concept_id integer, condition_source_concept_id integer, condition_start_date date);
CREATE TABLE drug_exposure (person_id integer, drug_concept_id integer, drug_exposure_start_date date, drug_exposure_end_date date, route_concept_id integer,
  drug_type_concept_id integer, days_supply integer, drug_source_concept_id integer, route_source_value varchar(50), refills integer);
CREATE TABLE measurement (person_id integer, measurement_concept_id integer, value_as_concept_id integer, measurement_date date,
  measurement_source_concept_id integer, value_source_value varchar(50), value_as_number numeric);
CREATE TABLE observation (person_id integer, observation_concept_id integer, value_as_concept_id integer, observation_date date,
  observation_source_concept_id integer, value_as_number numeric);
CREATE TABLE visit_occurrence (person_id integer, visit_start_date date);
CREATE TABLE death (person_id integer, death_date date);

INSERT INTO concept VALUES
  (1, 'ANTINEOPLASTIC AGENTS', 'ATC', 'ATC 2nd', 'L01'),
  (10, 'carboplatin', 'RxNorm', 'Ingredient', ''), (11, 'pemetrexed', 'RxNorm', 'Ingredient', ''),
  (12, 'docetaxel', 'RxNorm', 'Ingredient', ''), (13, 'fluorouracil', 'RxNorm', 'Ingredient', ''),
  (14, 'carboplatin 10 MG/ML Injection', 'RxNorm', 'Clinical Drug', ''), (15, 'ondansetron', 'RxNorm', 'Ingredient', ''),
  (20, '', 'ICDO3', '', '8140/3-C34.1'), (21, '', 'ICD10CM', '', 'C34.11'), (22, '', 'ICD10CM', '', 'C79.51'),
  (23, '', 'ICD10CM', '', 'C61'), (24, '', 'ICD10CM', '', 'C44.311'), (25, '', 'ICDO3', '', '9680/3-C77.9'), (26, '', 'ICD10CM', '', 'C83.30'),
  (27, '', 'ICD10CM', '', 'C92.00'), (28, '', 'ICD10CM', '', 'C92.10'),
  (30, '', 'Cancer Modifier', '', 'c-8th_AJCC/UICC-Stage-4A'), (31, '', 'Cancer Modifier', '', 'p-8th_AJCC/UICC-Stage-2A'),
  (40, 'KRAS protein: Substitution in position 12 of G replaced by C measurement', 'OMOP Genomic', '', ''),
  (41, 'BRAF protein: Substitution in position 600 of V replaced by E measurement', 'OMOP Genomic', '', ''),
  (42, 'PGR (progesterone receptor) gene variant measurement', 'OMOP Genomic', '', ''),
  (50, 'Positive', 'SNOMED', '', ''), (51, 'Negative', 'SNOMED', '', ''), (52, 'Topical', 'SNOMED', '', '');
INSERT INTO concept_ancestor SELECT concept_id, concept_id FROM concept;
INSERT INTO concept_ancestor VALUES (1, 10), (1, 11), (1, 12), (1, 13), (1, 14), (10, 14);
INSERT INTO visit_occurrence SELECT generate_series(2, 7), '2023-01-01';

-- Patient 1 has six cycles of a doublet, a second line after 8 months, and dies 5 months later. A cream treats a skin carcinoma.
INSERT INTO condition_occurrence VALUES (1, 20, 0, '2020-01-01'), (1, 0, 21, '2020-02-01'), (1, 0, 24, '2020-03-01');
INSERT INTO measurement VALUES (1, 30, NULL, '2020-01-05'), (1, 40, 50, '2020-01-20'), (1, 41, 51, '2020-01-20'), (1, 41, 50, '2020-09-01');
INSERT INTO drug_exposure
  SELECT 1, drug, date '2020-02-01' + 21 * cycle, date '2020-02-01' + 21 * cycle FROM generate_series(0, 5) AS cycle, unnest(ARRAY[11, 14, 15]) AS drug;
INSERT INTO drug_exposure VALUES (1, 13, '2020-06-01', '2020-06-20', 52), (1, 12, '2020-10-01', '2020-10-01', NULL);
INSERT INTO death VALUES (1, '2021-03-01');

-- Patient 2 has an adjuvant course, and the same drug after a metastasis.
INSERT INTO condition_occurrence VALUES (2, 0, 23, '2019-01-01'), (2, 0, 22, '2021-01-01');
INSERT INTO measurement VALUES (2, 31, NULL, '2019-01-01'), (2, 42, 50, '2020-12-01');
INSERT INTO drug_exposure VALUES (2, 12, '2019-02-01', '2019-05-01', NULL), (2, 12, '2021-01-15', '2021-04-01', NULL);

-- Patient 3 has two cancers, patient 4 a lymphoma in both coding systems, patient 5 no cancer, and patient 6 no drug.
INSERT INTO condition_occurrence VALUES (3, 0, 21, '2020-01-01'), (3, 0, 23, '2020-01-01'), (3, 0, 22, '2020-01-01'),
  (4, 25, 25, '2020-01-01'), (4, 0, 26, '2020-01-01'), (6, 0, 21, '2020-01-01');
INSERT INTO drug_exposure SELECT generate_series(3, 5), 10, '2020-02-01', '2020-02-01';

-- Patient 4 also had a drug long before the diagnosis. Patient 7 has two leukemias of one ICD-10 category.
INSERT INTO condition_occurrence VALUES (7, 0, 27, '2020-01-01'), (7, 0, 27, '2020-02-01'), (7, 0, 28, '2020-01-01');
INSERT INTO drug_exposure VALUES (4, 12, '2015-01-01', '2015-02-01'), (7, 10, '2020-02-01', '2020-02-01');
