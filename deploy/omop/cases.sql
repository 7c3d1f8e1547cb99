-- Prints a case file from an OMOP CDM 5.4 database in PostgreSQL 12 or later. docs/omop.md describes its rules and limits.
-- Run it with psql, with the CDM and vocabulary schemas in search_path. It writes nothing to the database.

-- Without this, psql exits with 0 after an error.
\set ON_ERROR_STOP on
\encoding UTF8
\set QUIET on

-- The planner expects about one row from each pattern, and would then repeat whole aggregations for every patient.
SET enable_nestloop = off;
SET jit = off;

COPY (
WITH anticancer_ingredient AS (
  -- Antineoplastic agents, endocrine therapy, thalidomide, lenalidomide and pomalidomide.
  -- Ethinyl estradiol is mostly a contraceptive, and trifluridine treats a cancer only together with tipiracil.
  SELECT ingredient.concept_id, ingredient.concept_name
  FROM concept atc
  JOIN concept_ancestor ON ancestor_concept_id = atc.concept_id
  JOIN concept ingredient ON ingredient.concept_id = descendant_concept_id AND ingredient.concept_class_id = 'Ingredient'
  WHERE atc.vocabulary_id = 'ATC' AND atc.concept_code IN ('L01', 'L02', 'L04AX02', 'L04AX04', 'L04AX06')
    AND lower(ingredient.concept_name) NOT IN ('ethinyl estradiol', 'trifluridine')
  UNION
  SELECT concept_id, concept_name FROM concept WHERE concept_class_id = 'Ingredient' AND lower(concept_name) = 'tipiracil'
),
-- RxNorm has conjugates and liposomal or protein-bound forms as precise ingredients of the plain drug, as it has salts.
precise_ingredient AS (
  SELECT precise.concept_id, precise.concept_name, ingredient.concept_id AS ingredient_id
  FROM anticancer_ingredient ingredient
  JOIN concept_relationship ON concept_id_2 = ingredient.concept_id AND relationship_id = 'Form of' AND concept_relationship.invalid_reason IS NULL
  JOIN concept precise ON precise.concept_id = concept_id_1 AND precise.concept_class_id = 'Precise Ingredient'
),
precise_product AS (
  SELECT descendant_concept_id AS product_id, ingredient_id, min(precise.concept_name) AS concept_name
  FROM precise_ingredient precise
  JOIN concept_relationship ON concept_id_2 = precise.concept_id AND relationship_id = 'Has precise ing' AND concept_relationship.invalid_reason IS NULL
  JOIN concept component ON component.concept_id = concept_id_1 AND component.concept_class_id = 'Clinical Drug Comp'
  JOIN concept_ancestor ON ancestor_concept_id = component.concept_id
  GROUP BY 1, 2
),
local_route AS (
  SELECT '\m(topical|(?<!(sub|per)[- ])cutaneous|ophthalmic|intravitreal|intraocular|intravesical|pyelocal[iy]ceal)' AS pattern
),
local_product AS (
  SELECT concept_id_1 AS product_id
  FROM concept dose_form
  JOIN local_route ON dose_form.concept_name ~* pattern
  JOIN concept_relationship ON concept_id_2 = dose_form.concept_id AND relationship_id = 'RxNorm has dose form' AND concept_relationship.invalid_reason IS NULL
  WHERE dose_form.concept_class_id = 'Dose Form'
),
exposure AS (
  SELECT person_id, drug_exposure_start_date AS start_date, nullif(days_supply, 0) AS supply_day_count,
    CASE WHEN lower(ingredient.concept_name) = 'tipiracil' THEN 'trifluridine-tipiracil'
      ELSE coalesce(precise_product.concept_name, precise_source.concept_name, ingredient.concept_name) END AS drug,
    -- The end is a required column, so an ETL stores a far date for an open one.
    CASE WHEN drug_exposure_end_date <= current_date + 366 THEN drug_exposure_end_date END AS stated_end_date,
    coalesce(record_type.concept_name ~* 'self.?report|survey', false) AS is_reported,
    coalesce(record_type.concept_name ~* 'prescri|dispens|order|pharmacy|medication list', false) AS is_supply,
    -- A type such as "EHR" or "Claim" does not say that tablets are a supply.
    concat_ws(' ', coalesce(route.concept_name, route_source_value), product.concept_name) ~* '\moral\M'
      AND coalesce(record_type.concept_name !~* 'administ', true) AND coalesce(drug_exposure_end_date <= drug_exposure_start_date, true) AS is_open_oral_supply,
    -- Each refill of a dispensed drug has its own row.
    CASE WHEN record_type.concept_name !~* 'dispens|pharmacy|claim|administ' OR record_type.concept_name IS NULL THEN nullif(greatest(refills, 0), 0) END AS refill_count
  FROM drug_exposure
  JOIN concept_ancestor ON descendant_concept_id = drug_concept_id
  JOIN anticancer_ingredient ingredient ON ingredient.concept_id = ancestor_concept_id
  JOIN concept product ON product.concept_id = drug_concept_id
  LEFT JOIN precise_product ON product_id = drug_concept_id AND precise_product.ingredient_id = ingredient.concept_id
  LEFT JOIN precise_ingredient precise_source ON precise_source.concept_id = drug_source_concept_id AND precise_source.ingredient_id = ingredient.concept_id
  LEFT JOIN concept route ON route.concept_id = nullif(route_concept_id, 0)
  LEFT JOIN concept record_type ON record_type.concept_id = drug_type_concept_id
  CROSS JOIN local_route
  WHERE concat_ws(' ', coalesce(route.concept_name, route_source_value), product.concept_name) !~* pattern
    AND NOT EXISTS (SELECT FROM local_product WHERE local_product.product_id = drug_concept_id)
),
-- A supply bridges the time until its refill. It does not show that the patient took the last fill, which lasts 90 days unless stated.
-- Refills count only if the end can be the one that an ETL infers from the first fill. Any other end is that of the whole prescription.
dose AS (
  SELECT person_id, drug, start_date, bool_and(is_reported) AS is_reported,
    max(greatest(start_date, stated_end_date, start_date + least(coalesce(supply_day_count, CASE WHEN is_supply OR is_open_oral_supply THEN 90 ELSE 1 END), 366) - 1)) AS supply_end_date,
    max(greatest(start_date, stated_end_date - CASE WHEN is_supply THEN coalesce(supply_day_count, 90) ELSE 0 END)) AS end_date,
    max(start_date + least(coalesce(supply_day_count, nullif(stated_end_date - start_date, 0) + 1, 90) * (refill_count + 1.0), 366)::integer - 1)
      FILTER (WHERE refill_count IS NOT NULL AND (coalesce(stated_end_date - start_date, 0) IN (0, supply_day_count - 1, supply_day_count)
        OR supply_day_count IS NULL AND stated_end_date - start_date <= 90)) AS refill_end_date
  FROM exposure
  GROUP BY 1, 2, 3
),
-- As in the importer, the depot of a GnRH analog lasts up to 182 days.
dose_with_continuation AS (
  SELECT *, start_date - max(greatest(supply_end_date, refill_end_date, CASE WHEN drug ~* 'relin\M|leuprolide|degarelix' THEN start_date + 182 END))
    OVER earlier_own_dose <= 90 AS is_continuation
  FROM dose
  WINDOW earlier_own_dose AS (PARTITION BY person_id, drug ORDER BY start_date ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)
),
-- A drug's doses form one period until a gap of over 90 days. The importer joins the periods into regimens and lines.
-- The refills of a prescription bridge the time until its renewal, unless another drug has started or resumed meanwhile.
dose_with_gap AS (
  SELECT *, start_date - greatest(max(supply_end_date) OVER earlier_own_dose,
    CASE WHEN max(start_date) FILTER (WHERE is_continuation IS NOT TRUE) OVER earlier_dose <= max(start_date) OVER earlier_own_dose + 28
      THEN max(refill_end_date) OVER earlier_own_dose END) AS gap_day_count
  FROM dose_with_continuation
  WINDOW earlier_own_dose AS (PARTITION BY person_id, drug ORDER BY start_date ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING),
    earlier_dose AS (PARTITION BY person_id ORDER BY start_date GROUPS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)
),
numbered_dose AS (
  SELECT *, count(*) FILTER (WHERE gap_day_count > 90) OVER (PARTITION BY person_id, drug ORDER BY start_date) AS period_number
  FROM dose_with_gap
),
drug_period AS (
  SELECT person_id, drug, min(start_date) AS start_date, max(end_date) AS end_date,
    coalesce(min(start_date) FILTER (WHERE NOT is_reported) > min(start_date) + 28, true) AS is_given_elsewhere
  FROM numbered_dose
  GROUP BY person_id, drug, period_number
),
-- A code of the vocabulary ICDO3 has the form 8140/3-C34.1.
coded_condition AS (
  SELECT person_id, CASE WHEN condition_start_date > '1970-01-01' THEN condition_start_date END AS condition_start_date,
    concept_code AS code, vocabulary_id = 'ICDO3' AS has_morphology,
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
-- An ETL stores a code in the table of its standard concept's domain, which for a metastasis is mostly Measurement.
fact AS NOT MATERIALIZED (
  SELECT stored.*, coalesce(result.concept_name, nullif(trim(source_value), ''), number::text) AS result_name
  FROM (
    SELECT person_id, measurement_concept_id, measurement_source_concept_id, measurement_date, value_as_concept_id, value_source_value, value_as_number FROM measurement
    UNION ALL
    -- A de-identified extract can lack the text columns, whose names then resolve to absent_text.
    SELECT stated.* FROM (SELECT NULL::text AS value_as_string, NULL::text AS value_source_value) AS absent_text, LATERAL (
      SELECT person_id, observation_concept_id, observation_source_concept_id, observation_date, value_as_concept_id,
        coalesce(nullif(trim(value_as_string), ''), value_source_value), value_as_number FROM observation) AS stated
    UNION ALL
    SELECT person_id, condition_concept_id, condition_source_concept_id, condition_start_date, NULL, NULL, NULL FROM condition_occurrence
  ) AS stored (person_id, standard_id, source_id, fact_date, value_id, source_value, number)
  LEFT JOIN concept result ON result.concept_id = nullif(value_id, 0)
),
negative_result AS (
  SELECT '^(negative|absent|not detected|none detected|undetected|not present|no|none|false|wild.?type|0(\.0*)?)$' AS pattern
),
positive_result AS (
  SELECT '^(positive|pos|present|detected|confirmed|yes|y|true)$' AS pattern
),
spread_concept AS (
  SELECT concept_id, concept_name, concept_code ~* '(^|AJCC/UICC-|FIGO-)Stage-4[A-C]?\d?$' AS is_stage
  FROM concept
  WHERE vocabulary_id IN ('ICD10', 'ICD10CM', 'ICD10GM') AND concept_code ~ '^C7[89]'
    OR vocabulary_id = 'Cancer Modifier' AND (concept_code ~* '(^|AJCC/UICC-|FIGO-)(Stage-4[A-C]?\d?|M1[a-d]?\d?)$'
      OR concept_class_id = 'Metastasis' AND concept_name !~* '\m(no|without|regional)\M' AND (concept_name !~* 'lymph node' OR concept_name ~* 'distant'))
),
-- A value must affirm the concept or repeat it. is_dismissed marks the known values that deny it, doubt it or state that it was not assessed.
-- A C77 code, for the lymph nodes, can map to a metastasis too.
spread_record AS (
  SELECT person_id, fact_date, is_stage, result_name,
    result_name IS NULL OR result_name ~* positive_result.pattern
      OR result_name ~* '^(\+|1(\.0*)?|[cp]?M1[a-d]?\d?|(stage[ -]?)?IV[A-C]?\d?|stage[ -]?4[A-C]?\d?)$'
      OR is_stage AND result_name ~* '^4([A-C]\d?|\.0*)?$' OR replace(result_name, '.', '') = replace(source.concept_code, '.', '')
      OR length(result_name) > 3 AND strpos(lower(' ' || spread_concept.concept_name || ' '), lower(' ' || result_name || ' ')) > 0
      OR value_id IN (SELECT concept_id FROM spread_concept) AS is_affirmed,
    result_name ~* negative_result.pattern OR result_name ~* ('^(-|n|neg|n/a|[cp]?M[0X]|ruled out|possible|not (identified|seen|applicable|assessed)'
      || '|no evidence of (disease|metastas[ei]s))$|^(unknown|indeterminate|equivocal|suspected)') AS is_dismissed
  FROM fact
  CROSS JOIN LATERAL (VALUES (standard_id), (source_id)) AS coding (concept_id)
  JOIN spread_concept USING (concept_id)
  LEFT JOIN concept source ON source.concept_id = source_id
  CROSS JOIN positive_result
  CROSS JOIN negative_result
  WHERE fact_date > '1970-01-01' AND coalesce(source.concept_code, '') !~ '^C77'
),
spread AS (
  SELECT person_id, min(fact_date) AS first_date, min(fact_date) FILTER (WHERE is_stage) AS stage_four_date
  FROM spread_record
  WHERE is_affirmed
  GROUP BY person_id
),
-- The concept names the finding, so it needs no value.
variant AS (
  SELECT DISTINCT person_id, fact_date, concept_name, concept_class_id, split_part(concept_name, ' ', 1) AS gene,
    CASE WHEN result_name !~* positive_result.pattern THEN result_name END AS unclear_result
  FROM fact
  JOIN concept ON concept_id = standard_id AND vocabulary_id = 'OMOP Genomic'
  CROSS JOIN negative_result
  CROSS JOIN positive_result
  WHERE coalesce(result_name, '') !~* negative_result.pattern
),
counted_variant AS (
  SELECT *, count(*) OVER (PARTITION BY person_id, fact_date, gene, concept_class_id) AS class_count,
    count(*) FILTER (WHERE concept_class_id ~ 'Protein Variant$') OVER (PARTITION BY person_id, fact_date, gene) AS protein_count
  FROM variant
),
-- A protein substitution is written as BRAF:V600E. Any other concept keeps its name and an unclear result, for [findings] in the mapping file.
-- One variant can have a concept for each of the DNA, the RNA and the protein.
finding AS (
  SELECT person_id, min(fact_date) AS first_date, coalesce(concept_name || ' with the result ' || translate(unclear_result, ';', ' '),
    regexp_replace(concept_name, '^(\S+) protein: Substitution in position (\d+) of (\w+) replaced by (\w+)( measurement)?$', '\1:\3\2\4')) AS name
  FROM counted_variant
  WHERE concept_class_id !~ '[DR]NA Variant$' OR class_count > protein_count
  GROUP BY person_id, name
),
-- Drugs that start within 28 days are one regimen, and share the setting of its start.
course AS (
  SELECT drug_period.*, string_agg(finding.name, ';' ORDER BY finding.name) AS biomarkers,
    min(start_date) OVER (PARTITION BY drug_period.person_id ORDER BY start_date RANGE interval '28 days' PRECEDING) AS regimen_start_date
  FROM drug_period
  LEFT JOIN finding ON finding.person_id = drug_period.person_id AND finding.first_date <= start_date
  GROUP BY drug_period.person_id, drug, start_date, end_date, is_given_elsewhere
),
-- Any other value of a metastasis or a stage becomes the setting, for [settings] in the mapping file.
unclear_spread AS (
  SELECT person_id, regimen_start_date,
    'metastasis or stage IV with the result ' || string_agg(DISTINCT result_name, ' and ' ORDER BY result_name) AS description
  FROM course
  JOIN spread_record USING (person_id)
  WHERE NOT is_dismissed AND fact_date <= regimen_start_date + 30
  GROUP BY person_id, regimen_start_date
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
  CASE WHEN stage_four_date <= regimen_start_date + 30 THEN 'IV' END AS stage,
  biomarkers,
  drug AS regimen,
  -- The CDM records no intent. A treatment without a sign of advanced disease may be adjuvant, so it must not count.
  -- A drug that starts before the diagnosis may treat another disease, as methotrexate does in arthritis.
  CASE WHEN least(CASE WHEN has_no_metastatic_stage THEN diagnosis.first_date END, spread.first_date) <= regimen_start_date + 30
    THEN 'advanced' ELSE coalesce(unclear_spread.description, 'adjuvant') END AS setting,
  CASE WHEN is_given_elsewhere THEN 'yes' END AS given_elsewhere,
  to_char(start_date, 'YYYY-MM-DD') AS start_date,
  to_char(greatest(start_date, least(end_date, death_date, contact_date)), 'YYYY-MM-DD') AS end_date,
  to_char(death_date, 'YYYY-MM-DD') AS death_date,
  to_char(least(contact_date, death_date), 'YYYY-MM-DD') AS last_contact_date
FROM course
JOIN diagnosis USING (person_id)
JOIN last_contact USING (person_id)
LEFT JOIN spread USING (person_id)
LEFT JOIN unclear_spread USING (person_id, regimen_start_date)
LEFT JOIN first_death USING (person_id)
WHERE course.start_date <= current_date
ORDER BY person_id, course.start_date, drug
) TO STDOUT WITH (FORMAT csv, HEADER);
