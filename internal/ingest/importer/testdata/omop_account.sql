-- Records that a query of only ICD codes and ATC L01 would omit. They replace the patients of omop_values.sql.
TRUNCATE condition_occurrence, drug_exposure, measurement, observation, visit_occurrence, death;
ALTER TABLE condition_occurrence ADD condition_status_concept_id integer, ADD condition_source_value varchar(50);
ALTER TABLE observation ADD qualifier_concept_id integer;
ALTER TABLE measurement ADD unit_concept_id integer;
ALTER TABLE drug_exposure ADD drug_source_value varchar(50);
CREATE TABLE procedure_occurrence (person_id integer, procedure_concept_id integer, procedure_date date, procedure_source_concept_id integer);
CREATE TABLE episode (person_id integer, episode_concept_id integer, episode_object_concept_id integer, episode_start_date date, episode_end_date date);
INSERT INTO concept VALUES
  (200, 'Disease suspected', 'SNOMED', 'Context-dependent', '41769001'), (201, 'Preliminary diagnosis', 'Condition Status', '', ''),
  (202, 'Primary discharge diagnosis', 'Condition Status', '', ''), (203, 'Possible', 'SNOMED', '', ''),
  (204, 'Malignant neoplastic disease', 'SNOMED', '', '363346000'), (205, 'Metastatic malignant neoplasm', 'SNOMED', '', '128462008'),
  (206, 'Secondary malignant neoplasm of bone', 'SNOMED', '', '94222008'), (207, 'Adenocarcinoma of lung', 'SNOMED', '', '254626006'),
  (208, 'Malignant neoplasm of lingula', 'SNOMED', '', '1'), (209, 'Malignant tumor of a local list', 'SNOMED', '', '2'),
  (210, 'Distant metastases.clinical [Class] Cancer', 'LOINC', '', '21907-1'), (211, 'Local M category', 'Local', '', 'M'),
  (212, 'Treatment intent', 'SNOMED', '', '395077000'), (213, 'Adjuvant - intent', 'SNOMED', '', '373846009'), (214, 'Palliative', 'SNOMED', '', '363676003'),
  (215, '', 'ICD10CM', '', 'C56.9'), (216, '', 'ICD10CM', '', 'C57.8'), (217, 'Hypertension', 'ICD10CM', '', 'I10'),
  (218, 'Hemoglobin', 'LOINC', 'Lab Test', '718-7'), (219, 'ECOG performance status', 'LOINC', '', '89247-1'),
  (220, 'THERAPEUTIC RADIOPHARMACEUTICALS', 'ATC', 'ATC 2nd', 'V10'), (221, 'radium-223', 'RxNorm', 'Ingredient', ''),
  (222, 'sotorasib', 'RxNorm', 'Ingredient', ''), (223, 'ANTIEMETICS', 'ATC', 'ATC 2nd', 'A04'), (224, 'an antiemetic', 'RxNorm', 'Ingredient', ''),
  (225, 'erlotinib 150 MG Oral Tablet', 'RxNorm', 'Clinical Drug', ''), (226, 'Oral Tablet', 'RxNorm', 'Dose Form', ''),
  (230, 'Treatment Regimen', 'Episode', 'Treatment', ''), (231, 'Metastatic Disease', 'Episode', 'Disease Extent', ''),
  (232, 'Disease Episode', 'Episode', 'Disease Episode', ''), (233, 'Partial Remission', 'Episode', 'Disease Dynamic', ''),
  (234, 'Docetaxel monotherapy', 'HemOnc', 'Regimen', ''), (235, 'Carboplatin and Pemetrexed', 'HemOnc', 'Regimen', ''),
  (236, 'Protocol 7', 'HemOnc', 'Regimen', ''), (237, 'Local procedure', 'Local', 'Procedure', 'P'), (238, 'Chemotherapy', 'SNOMED', '', '367336001'),
  (239, 'Vital status', 'Local', '', 'V');
INSERT INTO concept_ancestor SELECT concept_id, concept_id FROM concept WHERE concept_id >= 200;
INSERT INTO concept_ancestor VALUES (204, 205), (204, 206), (205, 206), (204, 207), (204, 208), (204, 209), (220, 221), (223, 224), (106, 225);
INSERT INTO concept_relationship VALUES (21, 208, 'Maps to'), (225, 226, 'RxNorm has dose form');
INSERT INTO visit_occurrence SELECT generate_series(1, 33), '2023-01-01';
INSERT INTO condition_occurrence SELECT id, 20, 0, '2020-01-01' FROM generate_series(1, 34) AS id WHERE id NOT IN (10, 11, 12, 13, 14, 15, 26);
INSERT INTO measurement SELECT id, 120, NULL, '2020-01-01' FROM generate_series(9, 34) AS id WHERE id NOT IN (26, 31);
INSERT INTO drug_exposure SELECT id, 10, '2020-02-01', '2020-02-01' FROM generate_series(1, 34) AS id WHERE id NOT IN (20, 21, 22, 23, 26);

-- The metastasis is suspected (1), preliminary (2), possible (3), final (4), of SNOMED CT (5), or an M category as a value (6, 7).
INSERT INTO observation VALUES (1, 200, 120, '2020-01-01', 22), (3, 120, NULL, '2020-01-01', 0);
UPDATE observation SET qualifier_concept_id = 203 WHERE person_id = 3;
INSERT INTO condition_occurrence VALUES (2, 0, 22, '2020-01-01', 201), (4, 0, 22, '2020-01-01', 202), (5, 206, 0, '2020-01-01', 0);
INSERT INTO measurement VALUES (6, 210, NULL, '2020-01-01', 0, 'cM1b'), (7, 211, 122, '2020-01-01', 0, NULL);
-- The intent is palliative without a metastasis (8), and adjuvant despite one (9).
INSERT INTO observation VALUES (8, 212, 214, '2020-02-01'), (9, 212, 213, '2020-02-01');

-- The diagnosis is a name (10), a target of ICD codes (11), unresolved (12), an unmapped code (13), of ovary and adnexa (14), or absent (15).
INSERT INTO condition_occurrence VALUES (10, 207, 0, '2020-01-01'), (11, 208, 0, '2020-01-01'), (12, 209, 0, '2020-01-01'),
  (14, 0, 215, '2020-01-01'), (14, 0, 216, '2020-01-01'), (14, 0, 216, '2020-01-02'), (10, 0, 217, '2020-01-01');
INSERT INTO condition_occurrence VALUES (13, 0, 0, '2020-01-01', 0, 'C34.1');

-- The next drug is a radioligand (16), without an ATC class (17), only a text (18), or unknown (19). Patient 19 also has an antiemetic.
INSERT INTO drug_exposure (person_id, drug_concept_id, drug_exposure_start_date, drug_source_value) VALUES
  (16, 221, '2020-06-01', NULL), (17, 222, '2020-06-01', NULL), (18, 0, '2020-06-01', 'DOCETAXEL'), (19, 0, '2020-06-01', 'XY-123'),
  (19, 224, '2020-06-01', 'tablet 4'),
  -- The text of an ingredient names a conjugate (20), or is not understood (21).
  (20, 100, '2020-02-01', 'Trastuzumab emtansine (Kadcyla)'), (21, 100, '2020-02-01', 'trastuzumab batch b');
-- Tablets are dispensed (22), or given daily on a ward (23), and resume after 100 days.
INSERT INTO drug_exposure SELECT 22, 106, day, day, 0, 154 FROM unnest(ARRAY[date '2020-02-01', '2020-05-11']) AS day;
INSERT INTO drug_exposure SELECT 23, 106, date '2020-02-01' + day, date '2020-02-01' + day, 0, 154 FROM unnest(ARRAY[0, 1, 2, 3, 103]) AS day;

-- An episode is the next regimen (24), an unknown one (25), the whole record (26), the exposures' own (27), or an unknown procedure (28).
INSERT INTO episode VALUES (24, 230, 234, '2020-06-01', '2020-08-01'), (25, 230, 236, '2020-06-01', NULL),
  (26, 232, 207, '2020-01-01', NULL), (26, 231, 207, '2020-01-01', NULL), (26, 230, 235, '2020-02-01', '2020-05-01'), (26, 233, 207, '2020-04-01', NULL),
  (27, 230, 236, '2020-02-01', NULL), (28, 230, 237, '2020-06-01', NULL);
-- A procedure is the exposure's own (29), or a later chemotherapy (30). The metastasis of patient 31 is only an episode.
INSERT INTO procedure_occurrence VALUES (29, 238, '2020-02-01'), (30, 238, '2020-06-01');
INSERT INTO episode VALUES (31, 231, 0, '2020-01-01', NULL);

-- A visit follows the death by years (32), a laboratory value has a unit (33), and an unread record follows the last contact (34).
INSERT INTO death VALUES (32, '2020-10-01');
INSERT INTO measurement VALUES (33, 218, NULL, '2020-02-01', 0, NULL, 13, 1), (33, 219, NULL, '2020-01-25', 0, NULL, 2, 0);
INSERT INTO visit_occurrence VALUES (34, '2020-10-01');
INSERT INTO observation VALUES (34, 239, NULL, '2020-11-01', 0, NULL, '2');
