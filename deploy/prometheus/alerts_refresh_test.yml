# Run with: promtool test rules deploy/prometheus/alerts_refresh_test.yml
rule_files: [alerts.yml]
# These tests span 46 days, which would take minutes at the default interval.
evaluation_interval: 3h
tests:
  - name: site a refreshes after 30 days, the export of b is then refused, c has no backup, and d has no evidence
    interval: 3h
    input_series:
      - {series: 'oncopool_site_last_refresh_result{instance="a", result="succeeded"}', values: 1+0x370}
      - {series: 'oncopool_site_last_refresh_result{instance="b", result="refused"}', values: 0+0x239 1+0x130}
      - {series: 'oncopool_site_evidence_timestamp_seconds{instance="a"}', values: 1+0x239 2592000+0x130}
      - {series: 'oncopool_site_last_backup_timestamp_seconds{instance="a"}', values: 1+0x239 2592000+0x130}
      - {series: 'oncopool_site_evidence_timestamp_seconds{instance="b"}', values: 1+0x370}
      - {series: 'oncopool_site_last_backup_timestamp_seconds{instance="b"}', values: 2+0x370}
      - {series: 'oncopool_site_evidence_timestamp_seconds{instance="c"}', values: 1+0x16}
      - {series: 'oncopool_site_last_backup_timestamp_seconds{instance="c"}', values: 0+0x16}
      - {series: 'oncopool_site_evidence_timestamp_seconds{instance="d"}', values: 0+0x370}
      - {series: 'oncopool_site_last_backup_timestamp_seconds{instance="d"}', values: 0+0x370}
    alert_rule_test:
      - {eval_time: 29d, alertname: OncopoolSiteRefreshFailed, exp_alerts: []}
      - eval_time: 31d
        alertname: OncopoolSiteRefreshFailed
        exp_alerts:
          - exp_labels: {severity: warning, instance: b, result: refused}
            exp_annotations: {summary: "The last refresh of b ended as refused"}
      - {eval_time: 44d, alertname: OncopoolSiteEvidenceOld, exp_alerts: []}
      - eval_time: 46d
        alertname: OncopoolSiteEvidenceOld
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "b has imported no new data for 45 days"}
      - eval_time: 1d
        alertname: OncopoolSiteBackupOld
        exp_alerts:
          - exp_labels: {severity: warning, instance: c}
            exp_annotations: {summary: "c has no backup since its last import, or none from the last 45 days"}
      - {eval_time: 44d, alertname: OncopoolSiteBackupOld, exp_alerts: []}
      - eval_time: 46d
        alertname: OncopoolSiteBackupOld
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "b has no backup since its last import, or none from the last 45 days"}
