-- Prints the records of each treated patient of an OMOP CDM 5.4 database in PostgreSQL 12 or later, for `oncopool site import`.
-- Run it with psql, with the CDM and vocabulary schemas in search_path. It writes nothing to the database.
--
-- The query decides nothing that changes a count: the importer does, and reports what it does not understand.
-- It prints the concepts that the records use, and then each patient's equal records of one month as one row.
-- It omits only the measurements and observations that are a number with a unit. docs/omop.md has the rules.

-- Without this, psql exits with 0 after an error.
\set ON_ERROR_STOP on
\encoding UTF8
\set QUIET on

-- The planner expects about one row from each pattern, and would then repeat whole aggregations for every patient.
SET enable_nestloop = off;
SET jit = off;
SET work_mem = '256MB';
SET DateStyle = ISO;

-- An extract can lack these two tables. The importer then says so.
SELECT to_regclass('episode') IS NOT NULL AS has_episode, to_regclass('procedure_occurrence') IS NOT NULL AS has_procedure
\gset

COPY (
-- A de-identified extract can lack these columns. Their names then resolve to this row.
WITH absent_column AS (
  SELECT NULL::text AS value_as_string, NULL::text AS value_source_value, NULL::text AS drug_source_value,
    NULL::text AS condition_source_value, NULL::text AS measurement_source_value, NULL::text AS observation_source_value,
    NULL::text AS procedure_source_value, NULL::text AS episode_source_value,
    NULL::integer AS condition_status_concept_id, NULL::text AS condition_status_source_value,
    NULL::integer AS qualifier_concept_id, NULL::text AS qualifier_source_value,
    NULL::integer AS unit_concept_id, NULL::text AS unit_source_value, NULL::date AS visit_end_date
),
-- The groups of concepts that the vocabulary's hierarchy gives.
hierarchy_trait AS (
  SELECT descendant_concept_id AS concept_id, trait
  FROM (VALUES ('ATC', 'L01', 'anticancer'), ('ATC', 'L02', 'anticancer'), ('ATC', 'V10', 'anticancer'),
    ('ATC', 'L04AX02', 'anticancer'), ('ATC', 'L04AX04', 'anticancer'), ('ATC', 'L04AX06', 'anticancer'),
    ('SNOMED', '363346000', 'malignant'), ('SNOMED', '128462008', 'metastasis'), ('SNOMED', '94392001', 'nodal')
  ) AS root (vocabulary_id, concept_code, trait)
  JOIN concept USING (vocabulary_id, concept_code)
  JOIN concept_ancestor ON ancestor_concept_id = concept_id
),
icd_concept AS (
  SELECT concept_id, concept_code FROM concept
  WHERE vocabulary_id IN ('ICD10', 'ICD10CM', 'ICD10GM', 'ICD10CN', 'CIM10', 'KCD7')
),
-- The first and last ICD-10 category of a concept's own code, or of the codes that map to it.
icd_range AS (
  SELECT concept_id, left(min(concept_code), 3) || ' ' || left(max(concept_code), 3) AS categories
  FROM (
    SELECT * FROM icd_concept
    UNION ALL
    SELECT concept_id_2, concept_code FROM icd_concept
    JOIN concept_relationship ON concept_id_1 = concept_id AND relationship_id = 'Maps to' AND invalid_reason IS NULL
  ) AS coded
  GROUP BY concept_id
),
cancer_concept AS (
  SELECT concept_id FROM hierarchy_trait WHERE trait = 'malignant'
  UNION SELECT concept_id FROM icd_range WHERE categories ~ 'C|D4[5-7]'
  UNION SELECT concept_id FROM concept WHERE vocabulary_id = 'ICDO3'
),
product_ingredient AS (
  SELECT descendant_concept_id AS product_id, concept_id AS ingredient_id
  FROM concept JOIN concept_ancestor ON ancestor_concept_id = concept_id
  WHERE concept_class_id = 'Ingredient'
),
patient AS (
  SELECT person_id FROM drug_exposure
  JOIN product_ingredient ON product_id = drug_concept_id
  JOIN hierarchy_trait ON concept_id = ingredient_id AND trait = 'anticancer'
  UNION
  SELECT person_id FROM condition_occurrence
  WHERE condition_concept_id IN (SELECT * FROM cancer_concept) OR condition_source_concept_id IN (SELECT * FROM cancer_concept)
\if :has_episode
  UNION
  SELECT person_id FROM episode
\endif
),
-- RxNorm has conjugates and liposomal or protein-bound forms as precise ingredients of the plain drug, as it has salts.
precise_ingredient AS (
  SELECT concept_id AS precise_id, concept_id_2 AS ingredient_id
  FROM concept
  JOIN concept_relationship ON concept_id_1 = concept_id AND relationship_id = 'Form of' AND concept_relationship.invalid_reason IS NULL
  WHERE concept_class_id = 'Precise Ingredient'
),
precise_product AS (
  SELECT descendant_concept_id AS product_id, ingredient_id, min(precise_id) AS precise_id
  FROM precise_ingredient
  JOIN concept_relationship ON concept_id_2 = precise_id AND relationship_id = 'Has precise ing' AND concept_relationship.invalid_reason IS NULL
  JOIN concept component ON component.concept_id = concept_id_1 AND component.concept_class_id = 'Clinical Drug Comp'
  JOIN concept_ancestor ON ancestor_concept_id = component.concept_id
  GROUP BY 1, 2
),
product_form AS (
  SELECT concept_id_1 AS product_id, min(concept_name) AS form_name
  FROM concept
  JOIN concept_relationship ON concept_id_2 = concept_id AND relationship_id = 'RxNorm has dose form' AND concept_relationship.invalid_reason IS NULL
  WHERE concept_class_id = 'Dose Form'
  GROUP BY 1
),
trait AS (
  SELECT * FROM hierarchy_trait
  UNION
  SELECT ingredient_id, 'oral' FROM product_ingredient JOIN product_form USING (product_id)
  GROUP BY 1 HAVING bool_and(form_name ~* '\moral\M')
  UNION
  SELECT ingredient.concept_id, 'classified' FROM concept ingredient
  JOIN concept_ancestor ON descendant_concept_id = ingredient.concept_id
  JOIN concept atc ON atc.concept_id = ancestor_concept_id AND atc.vocabulary_id = 'ATC'
  WHERE ingredient.concept_class_id = 'Ingredient'
),
exposure AS (
  SELECT stated.* FROM absent_column, LATERAL (
    SELECT person_id, drug_concept_id, drug_source_concept_id, drug_type_concept_id, route_concept_id, route_source_value,
      drug_source_value AS source_text, drug_exposure_start_date AS start_date, nullif(days_supply, 0) AS supply_day_count, refills,
      -- The end is a required column, so an ETL stores a far date for an open one.
      CASE WHEN drug_exposure_end_date <= current_date + 366 THEN drug_exposure_end_date END AS end_date
    FROM drug_exposure) AS stated
  WHERE person_id IN (SELECT * FROM patient)
),
record_type AS MATERIALIZED (
  SELECT concept_id, concept_name ~* 'prescri|dispens|order|pharmacy|medication list' AS is_supply,
    -- Each refill of a dispensed drug has its own row.
    concept_name ~* 'dispens|pharmacy|claim|administ' AS has_refill_rows
  FROM concept WHERE concept_id IN (SELECT drug_type_concept_id FROM drug_exposure)
),
-- A supply bridges the time until its refill. It does not show that the patient took the last fill, which lasts 90 days unless stated.
-- Refills count only if the end can be the one that an ETL infers from the first fill. Any other end is that of the whole prescription.
monthly_exposure AS (
  SELECT person_id, drug_concept_id, drug_source_concept_id, drug_type_concept_id, route_concept_id, route_source_value, source_text,
    min(start_date) AS first_date, max(start_date) AS last_date,
    count(DISTINCT start_date) FILTER (WHERE supply_day_count IS NULL AND coalesce(end_date <= start_date, true)) AS single_day_count,
    max(greatest(start_date, end_date - CASE WHEN is_supply THEN coalesce(supply_day_count, 90) ELSE 0 END)) AS end_date,
    max(greatest(end_date, start_date + least(coalesce(supply_day_count, CASE WHEN is_supply THEN 90 ELSE 1 END), 366) - 1,
      CASE WHEN refills > 0 AND has_refill_rows IS NOT TRUE
        AND (coalesce(end_date - start_date, 0) IN (0, supply_day_count - 1, supply_day_count) OR supply_day_count IS NULL AND end_date - start_date <= 90)
      THEN start_date + least(coalesce(supply_day_count, nullif(end_date - start_date, 0) + 1, 90) * (refills + 1.0), 366)::integer - 1 END
    )) AS supply_end_date
  FROM exposure
  LEFT JOIN record_type ON concept_id = drug_type_concept_id
  GROUP BY 1, 2, 3, 4, 5, 6, 7, date_trunc('month', start_date::timestamp)
),
oncology_concept AS (
  SELECT concept_id FROM concept WHERE vocabulary_id IN ('Cancer Modifier', 'OMOP Genomic')
),
fact (omop_table, person_id, concept_id, source_concept_id, value_concept_id, qualifier_concept_id,
  source_text, value_text, qualifier_text, start_date, end_date) AS (
  SELECT stated.* FROM absent_column, LATERAL (
    SELECT 'condition_occurrence', person_id, condition_concept_id, condition_source_concept_id, NULL::integer, condition_status_concept_id,
      condition_source_value, NULL::text, condition_status_source_value, condition_start_date, NULL::date
    FROM condition_occurrence) AS stated
  UNION ALL
  SELECT stated.* FROM absent_column, LATERAL (
    SELECT 'measurement', person_id, measurement_concept_id, measurement_source_concept_id, value_as_concept_id, NULL::integer,
      measurement_source_value, coalesce(nullif(trim(value_source_value), ''), value_as_number::text), NULL::text, measurement_date, NULL::date
    FROM measurement
    WHERE value_as_number IS NULL OR coalesce(unit_concept_id, 0) = 0 AND coalesce(unit_source_value, '') = ''
      OR measurement_concept_id IN (SELECT * FROM oncology_concept)) AS stated
  UNION ALL
  SELECT stated.* FROM absent_column, LATERAL (
    SELECT 'observation', person_id, observation_concept_id, observation_source_concept_id, value_as_concept_id, qualifier_concept_id,
      observation_source_value, coalesce(nullif(trim(value_as_string), ''), nullif(trim(value_source_value), ''), value_as_number::text),
      qualifier_source_value, observation_date, NULL::date
    FROM observation
    WHERE value_as_number IS NULL OR coalesce(unit_concept_id, 0) = 0 AND coalesce(unit_source_value, '') = '') AS stated
\if :has_procedure
  UNION ALL
  SELECT stated.* FROM absent_column, LATERAL (
    SELECT 'procedure_occurrence', person_id, procedure_concept_id, procedure_source_concept_id, NULL::integer, NULL::integer,
      procedure_source_value, NULL::text, NULL::text, procedure_date, NULL::date
    FROM procedure_occurrence) AS stated
\endif
\if :has_episode
  UNION ALL
  SELECT stated.* FROM absent_column, LATERAL (
    SELECT 'episode', person_id, episode_concept_id, NULL::integer, episode_object_concept_id, NULL::integer,
      NULL::text, episode_source_value, NULL::text, episode_start_date, episode_end_date
    FROM episode) AS stated
\endif
),
-- A text is printed only in place of a concept, except that of a drug, which can be more specific than its concept.
record AS MATERIALIZED (
  SELECT omop_table, person_id, nullif(concept_id, 0) AS concept_id, nullif(source_concept_id, 0) AS source_concept_id,
    nullif(value_concept_id, 0) AS value_concept_id, nullif(qualifier_concept_id, 0) AS qualifier_concept_id,
    CASE WHEN coalesce(concept_id, 0) = 0 AND coalesce(source_concept_id, 0) = 0 THEN source_text END AS source_text,
    CASE WHEN coalesce(value_concept_id, 0) = 0 THEN value_text END AS value_text,
    CASE WHEN coalesce(qualifier_concept_id, 0) = 0 THEN qualifier_text END AS qualifier_text,
    min(start_date) AS first_date, max(start_date) AS last_date, max(end_date) AS end_date,
    NULL::date AS supply_end_date, count(*) AS record_count
  FROM fact
  WHERE person_id IN (SELECT * FROM patient)
  GROUP BY 1, 2, 3, 4, 5, 6, 7, 8, 9, date_trunc('month', start_date::timestamp)
  UNION ALL
  -- The concept is one ingredient, the source concept its precise form, the value the product, and the qualifier the type of the record.
  -- The qualifier's text is the route and the dose form. The count is that of the days with a record of one day and no supply.
  SELECT 'drug_exposure', person_id, coalesce(ingredient.ingredient_id, nullif(drug_concept_id, 0), nullif(drug_source_concept_id, 0)),
    coalesce(precise_product.precise_id, precise_source.precise_id), nullif(drug_concept_id, 0), nullif(drug_type_concept_id, 0),
    source_text, NULL, concat_ws(' ', coalesce(route.concept_name, route_source_value), form_name),
    first_date, last_date, end_date, supply_end_date, single_day_count
  FROM monthly_exposure
  LEFT JOIN product_ingredient ingredient ON ingredient.product_id = drug_concept_id
  LEFT JOIN precise_product ON precise_product.product_id = drug_concept_id AND precise_product.ingredient_id = ingredient.ingredient_id
  LEFT JOIN precise_ingredient precise_source
    ON precise_source.precise_id = drug_source_concept_id AND precise_source.ingredient_id = ingredient.ingredient_id
  LEFT JOIN product_form ON product_form.product_id = drug_concept_id
  LEFT JOIN concept route ON route.concept_id = nullif(route_concept_id, 0)
  UNION ALL
  SELECT 'visit_occurrence', person_id, NULL, NULL, NULL, NULL, NULL, NULL, NULL, min(start_date), max(start_date), max(end_date), NULL, count(*)
  FROM absent_column, LATERAL (SELECT person_id, visit_start_date AS start_date, visit_end_date AS end_date FROM visit_occurrence) AS visit
  WHERE person_id IN (SELECT * FROM patient) AND start_date <= current_date
  GROUP BY person_id
  UNION ALL
  SELECT 'death', person_id, NULL, NULL, NULL, NULL, NULL, NULL, NULL, min(death_date), max(death_date), NULL, NULL, count(*)
  FROM death
  WHERE person_id IN (SELECT * FROM patient)
  GROUP BY person_id
),
used_concept AS (
  SELECT DISTINCT unnest(ARRAY[concept_id, source_concept_id, value_concept_id, qualifier_concept_id]) AS concept_id
  FROM (SELECT DISTINCT concept_id, source_concept_id, value_concept_id, qualifier_concept_id FROM record) AS combination
)
SELECT record.*, NULL AS concept_name, NULL AS vocabulary_id, NULL AS concept_class_id, NULL AS concept_code, NULL AS icd_categories, NULL AS traits
FROM record
UNION ALL
SELECT 'concept', NULL, concept_id, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL,
  concept_name, vocabulary_id, concept_class_id, concept_code, categories, traits
FROM used_concept
JOIN concept USING (concept_id)
LEFT JOIN icd_range USING (concept_id)
LEFT JOIN (SELECT concept_id, string_agg(trait, ' ' ORDER BY trait) AS traits FROM trait JOIN used_concept USING (concept_id) GROUP BY 1) AS listed
  USING (concept_id)
UNION ALL
SELECT 'absent_table', NULL, NULL, NULL, NULL, NULL, name, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL
FROM unnest(ARRAY['episode', 'procedure_occurrence']) AS name
WHERE to_regclass(name) IS NULL
ORDER BY 2 NULLS FIRST, 10, 1, 3, 4, 5, 6, 7, 8, 9
) TO STDOUT WITH (FORMAT csv, HEADER);
