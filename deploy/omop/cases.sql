-- Prints a case file from an OMOP CDM 5.4 database in PostgreSQL. docs/omop.md describes its rules and limits.
-- Run it with psql, with the CDM and vocabulary schemas in search_path. It writes nothing to the database.

-- Without this, psql exits with 0 after an error.
\set ON_ERROR_STOP on
\encoding UTF8

COPY (
WITH anticancer_ingredient AS (
  -- Antineoplastic agents, endocrine therapy, thalidomide, lenalidomide and pomalidomide.
  SELECT DISTINCT ingredient.concept_id, ingredient.concept_name
  FROM concept atc
  JOIN concept_ancestor ON ancestor_concept_id = atc.concept_id
  JOIN concept ingredient ON ingredient.concept_id = descendant_concept_id AND ingredient.concept_class_id = 'Ingredient'
  WHERE atc.vocabulary_id = 'ATC' AND atc.concept_code IN ('L01', 'L02', 'L04AX02', 'L04AX04', 'L04AX06')
),
dose AS (
  SELECT person_id, ingredient.concept_name AS drug, drug_exposure_start_date AS start_date,
    max(greatest(drug_exposure_start_date, drug_exposure_end_date)) AS end_date
  FROM drug_exposure
  JOIN concept_ancestor ON descendant_concept_id = drug_concept_id
  JOIN anticancer_ingredient ingredient ON ingredient.concept_id = ancestor_concept_id
  LEFT JOIN concept route ON route.concept_id = route_concept_id
  WHERE coalesce(route.concept_name, '') !~* '^(topical|cutaneous|ophthalmic|intravitreal|intraocular|intravesical)'
  GROUP BY 1, 2, 3
),
-- A drug's doses form one period until a gap of over 90 days. The importer joins the periods into regimens and lines.
dose_with_gap AS (
  SELECT *, start_date - max(end_date) OVER (
    PARTITION BY person_id, drug ORDER BY start_date ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS gap_day_count
  FROM dose
),
numbered_dose AS (
  SELECT *, count(*) FILTER (WHERE gap_day_count > 90) OVER (PARTITION BY person_id, drug ORDER BY start_date) AS period_number
  FROM dose_with_gap
),
drug_period AS (
  SELECT person_id, drug, min(start_date) AS start_date, max(end_date) AS end_date
  FROM numbered_dose
  GROUP BY person_id, drug, period_number
),
-- A code of the vocabulary ICDO3 has the form 8140/3-C34.1.
coded_condition AS (
  SELECT person_id, condition_start_date, concept_code AS code, vocabulary_id = 'ICDO3' AS has_morphology,
    substring(concept_code FROM '[CD]\d[\dAB]') AS category
  FROM condition_occurrence
  CROSS JOIN LATERAL (VALUES (condition_concept_id), (condition_source_concept_id)) AS coding (concept_id)
  JOIN concept USING (concept_id)
  WHERE vocabulary_id IN ('ICD10', 'ICD10CM', 'ICD10GM') AND concept_code ~ '^(C|D4[56]|D47\.3)'
    OR vocabulary_id = 'ICDO3' AND concept_code ~ '^\d{4}/3-C'
),
-- Metastases, unspecified sites and the common skin carcinomas are no second cancer.
-- One category can hold different diseases, as C92.0 and C92.1 do, so there the subcategory is the site.
primary_condition AS (
  SELECT *, code ~ '^(C8[1-9]|C9[0-6]|D|959|9[6-9])' AS is_hematologic,
    CASE WHEN category IN ('C19', 'C20') THEN 'C18' WHEN category IN ('C43', 'C4A') THEN 'C44'
      WHEN code ~ '^C(8[348]|9[0-6])' THEN left(code, 5) ELSE category END AS site
  FROM coded_condition
  WHERE code !~ '^(C44|C7[6-9B]|C80|C97|80[5-9]\d/3-C44)'
),
-- code is NULL for a patient with several cancers, because a drug exposure does not say which one it treats.
diagnosis AS (
  SELECT person_id, min(condition_start_date) AS first_date,
    bool_and(is_hematologic OR site IN ('C70', 'C71', 'C72')) AS has_no_metastatic_stage,
    CASE WHEN count(DISTINCT is_hematologic) = 1
      AND count(DISTINCT site) FILTER (WHERE NOT (is_hematologic AND has_morphology)) <= 1
      AND count(DISTINCT code) FILTER (WHERE has_morphology) <= 1
    THEN coalesce(min(code) FILTER (WHERE has_morphology), mode() WITHIN GROUP (ORDER BY code)) END AS code
  FROM primary_condition
  GROUP BY person_id
),
stage_four AS (
  SELECT person_id, min(measurement_date) AS first_date
  FROM measurement
  JOIN concept ON concept_id = measurement_concept_id
  WHERE vocabulary_id = 'Cancer Modifier' AND concept_code ~* '(^|AJCC/UICC-|FIGO-)Stage-4[A-C]?\d?$'
  GROUP BY person_id
),
metastasis AS (
  SELECT person_id, min(condition_start_date) AS first_date
  FROM coded_condition
  WHERE code ~ '^C7[89]'
  GROUP BY person_id
),
-- A protein substitution is written as BRAF:V600E. Any other concept keeps its name, for [findings] in the mapping file.
finding AS (
  SELECT person_id, min(measurement_date) AS first_date, regexp_replace(variant.concept_name,
    '^(\S+) protein: Substitution in position (\d+) of (\w+) replaced by (\w+)( measurement)?$', '\1:\3\2\4') AS name
  FROM measurement
  JOIN concept variant ON variant.concept_id = measurement_concept_id AND variant.vocabulary_id = 'OMOP Genomic'
  JOIN concept result ON result.concept_id = value_as_concept_id AND result.concept_name IN ('Positive', 'Present', 'Detected')
  GROUP BY person_id, variant.concept_name
),
course AS (
  SELECT drug_period.*, string_agg(finding.name, ';' ORDER BY finding.name) AS biomarkers
  FROM drug_period
  LEFT JOIN finding ON finding.person_id = drug_period.person_id AND finding.first_date <= start_date
  GROUP BY drug_period.person_id, drug, start_date, end_date
),
-- The end of an observation period or of a prescription does not show that the patient was alive.
last_contact AS (
  SELECT person_id, max(start_date) AS contact_date
  FROM (SELECT person_id, start_date FROM dose UNION ALL SELECT person_id, visit_start_date FROM visit_occurrence) AS contact
  WHERE start_date <= current_date
  GROUP BY person_id
),
first_death AS (
  SELECT person_id, min(death_date) AS death_date FROM death GROUP BY person_id
)
SELECT person_id AS patient_id,
  diagnosis.code AS cancer_type,
  CASE WHEN stage_four.first_date <= start_date + 30 THEN 'IV' END AS stage,
  biomarkers,
  drug AS regimen,
  -- The CDM records no intent. A treatment without a sign of advanced disease may be adjuvant, so it must not count.
  -- A drug that starts before the diagnosis may treat another disease, as methotrexate does in arthritis.
  CASE WHEN least(CASE WHEN has_no_metastatic_stage THEN diagnosis.first_date END, stage_four.first_date, metastasis.first_date) <= start_date + 30
    THEN 'advanced' ELSE 'adjuvant' END AS setting,
  to_char(start_date, 'YYYY-MM-DD') AS start_date,
  to_char(greatest(start_date, least(end_date, death_date, contact_date)), 'YYYY-MM-DD') AS end_date,
  to_char(death_date, 'YYYY-MM-DD') AS death_date,
  to_char(least(contact_date, death_date), 'YYYY-MM-DD') AS last_contact_date
FROM course
JOIN diagnosis USING (person_id)
JOIN last_contact USING (person_id)
LEFT JOIN stage_four USING (person_id)
LEFT JOIN metastasis USING (person_id)
LEFT JOIN first_death USING (person_id)
WHERE course.start_date <= current_date
ORDER BY person_id, course.start_date, drug
) TO STDOUT WITH (FORMAT csv, HEADER);
