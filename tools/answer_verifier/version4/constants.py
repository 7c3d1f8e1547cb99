"""The sections Constants of the pages of methods 4 and 5."""

import json

from ..document import JsonObject

METHOD_4 = json.loads("""
{"version":4, "margin":0.02, "single_probability":0.9, "set_probability":0.95, "tentative_probability":0.8, "max_set_size":6,
 "min_addition_courses":20, "min_member_courses":10, "min_runner_up_gain":0.04, "min_benefit":0.04, "significance_level":0.1,
 "unrecorded_deviation":0.1,
 "min_shown_count":5, "min_shown_sites":2, "min_effective_count":4.5, "min_own_type_sites":3, "other_type_courses":4, "noise_z":4,
 "min_visible_share":0.7, "working_correlation":0.08, "working_noise_ratio":3, "max_group_count":8, "prior_correlation":0.02,
 "correlation_prior_weight":200, "min_correlation":0.005, "few_sites_correction":8, "disagreement_correlation":0.12,
 "common_site_share":0.5, "case_mix_variance":0.3, "max_confounded_share":0.35, "residual_confounding_ratio":0.35, "extrapolation_ratio":2,
 "max_ordinary_shift":1, "shared_error_share":0.95, "max_partner_correlation":0.98,
 "min_concentration_courses":10, "prior_stratum_count":4, "concentration_z":2, "min_general_reach":0.5, "min_ordinary_reach":0.33,
 "confined_deviation":1.5, "draw_count":1024, "missing_z":2.25,
 "unusual_packet_scale":480, "unusual_patient_scale":6000, "min_unusual_count":4, "refit_variance_ratio":1.5, "max_challenger_count":3,
 "rare_packet_count":10, "sparse_course_count":100, "min_contributing_sites":3, "min_lone_courses":20, "min_lone_share":0.35,
 "min_altered_share":0.25, "min_altered_agreement":0.75, "contradiction_z":1.28, "shared_patients_risk":0.01, "ample_courses":100,
 "ample_sites":10, "interval_z":1.96, "max_offset_courses":10, "offset_z":1.25}""")

POSTERIOR_5 = json.loads("""
{"max_small_courses":100, "small_row_ratio":10, "displacement_risk":0.025, "min_veto_probability":0.8, "max_lagging_probability":0.2,
 "site_shift_variance":0.1, "small_shift_variance":0.03, "small_shift_weight":3.5, "large_shift_weight":0.5, "shared_shift_variance":0.5,
 "own_shift_variance":0.04, "min_compared_share":0.3, "min_usual_courses":12, "min_usual_overlap":10, "full_unusual_lag":0.1,
 "unusual_variance_ratio":5, "pattern_count":4, "min_separate_share":0.03, "first_sharpness":0.5, "surplus_deviation":0.06,
 "max_surplus_share":0.2, "explanation_bonus":15, "pattern_deviation":0.15, "likelihood_exponent":0.5, "cancelled_error_share":0.98,
 "min_transferable_reach":0.6, "min_stratified_share":0.15, "min_peer_affinity":0.8}""")


def insert_members(members: JsonObject, previous_key: str, inserted: JsonObject) -> JsonObject:
    items, index = list(members.items()), list(members).index(previous_key) + 1
    return dict(items[:index]) | inserted | dict(items[index:])


METHODS = {4: METHOD_4, 5: insert_members(METHOD_4, "draw_count", POSTERIOR_5) | {"version": 5, "min_rival_share": 0.2, "min_covered_share": 0.9}}
