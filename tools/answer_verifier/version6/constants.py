"""The section Constants of method-6-answer.md."""

METHOD = {
    "version": 6, "site_variance": 0.04, "pooling_courses": 15, "iteration_count": 4, "min_contributing_sites": 3,
    "min_row_courses": 5, "min_row_sites": 2, "min_rate_courses": 20, "effect_sd": 0.4, "wide_effect_sd": 2,
    "interaction_sd": 0.1, "any_line_interaction_sd": 0.35, "bias_sd": 0.1, "min_usage_share": 0.1,
    "usage_prior_courses": 20, "min_comparator_courses": 2, "alpha": 0.05, "sparse_alpha": 0.08, "sparse_courses": 15,
    "max_finding_test_courses": 150, "min_finding_courses": 20, "max_hazard_ratio": 0.75, "clear_hazard_ratio": 0.6,
    "ample_courses": 100, "ample_sites": 10, "tie_z": 1.28, "min_member_courses": 20, "order_z": 1.96,
    "min_reach_ratio": 0.2, "min_line_reach": 0.9, "min_stage_reach": 0.75, "rare_share": 0.03125,
    "max_objected_share": 0.1, "min_altered_share": 0.25, "min_altered_agreement": 0.75, "min_rival_share": 0.2,
    "missing_z": 4, "practice_variance": 0.25, "rare_site_count": 10, "offset_z": 1.25, "max_offset_courses": 10,
    "count_only_offset_z": 2.5, "curve_offset_ratio": 0.7, "interval_z": 1.96, "noise_z": 2,
}
