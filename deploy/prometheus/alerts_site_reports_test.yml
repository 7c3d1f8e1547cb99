# Run with: promtool test rules deploy/prometheus/alerts_site_reports_test.yml
rule_files: [alerts.yml]
# These tests span 46 days, which would take minutes at the default interval.
evaluation_interval: 3h
tests:
  - name: site a imports and backs up after 30 days, b then fails to refresh, and c imports without a backup
    interval: 3h
    input_series:
      - {series: 'oncopool_site_imported_timestamp_seconds{instance="c0", site="a"}', values: 1+0x239 2592000+0x130}
      - {series: 'oncopool_site_imported_timestamp_seconds{instance="c1", site="a"}', values: 1+0x239 2592000+0x130}
      - {series: 'oncopool_site_reported_backup_timestamp_seconds{instance="c2", site="a"}', values: 2+0x239 2592001+0x130}
      - {series: 'oncopool_site_reported_refresh_failed{instance="c2", site="a"}', values: 0+0x370}
      - {series: 'oncopool_site_imported_timestamp_seconds{instance="c0", site="b"}', values: 1+0x370}
      - {series: 'oncopool_site_reported_backup_timestamp_seconds{instance="c2", site="b"}', values: 2+0x370}
      - {series: 'oncopool_site_reported_refresh_failed{instance="c2", site="b"}', values: 0+0x239 1+0x130}
      - {series: 'oncopool_site_imported_timestamp_seconds{instance="c0", site="c"}', values: 1+0x239 2592000+0x130}
      - {series: 'oncopool_site_reported_backup_timestamp_seconds{instance="c2", site="c"}', values: 2+0x370}
    alert_rule_test:
      - {eval_time: 29d, alertname: OncopoolSiteReportsFailedRefresh, exp_alerts: []}
      - eval_time: 31d
        alertname: OncopoolSiteReportsFailedRefresh
        exp_alerts:
          - exp_labels: {severity: warning, site: b}
            exp_annotations: {summary: "The last refresh of site b failed"}
      - {eval_time: 44d, alertname: OncopoolSiteReportsOldEvidence, exp_alerts: []}
      - eval_time: 46d
        alertname: OncopoolSiteReportsOldEvidence
        exp_alerts:
          - exp_labels: {severity: warning, site: b}
            exp_annotations: {summary: "Site b has published no new data for 45 days"}
      - {eval_time: 30d12h, alertname: OncopoolSiteReportsNoBackup, exp_alerts: []}
      - eval_time: 32d
        alertname: OncopoolSiteReportsNoBackup
        exp_alerts:
          - exp_labels: {severity: warning, site: c}
            exp_annotations: {summary: "Site c has taken no backup since its last import, over a day ago"}

  - name: the coordinator is upgraded after one day, site a after ten, and site b, which disconnects once, never
    interval: 3h
    input_series:
      - {series: 'oncopool_node_info{instance="c0", role="coordinator", version="v1"}', values: 1+0x7}
      - {series: 'oncopool_node_info{instance="c0", role="coordinator", version="v2"}', values: _x8 1+0x130}
      - {series: 'oncopool_site_release_info{instance="c0", site="a", version="v1"}', values: 1+0x79}
      - {series: 'oncopool_site_release_info{instance="c0", site="a", version="v2"}', values: _x80 1+0x58}
      - {series: 'oncopool_site_release_info{instance="c0", site="b", version="v1"}', values: 1+0x59 _ 1+0x77}
    alert_rule_test:
      - {eval_time: 14d, alertname: OncopoolSiteReleaseDiffers, exp_alerts: []}
      - eval_time: 16d
        alertname: OncopoolSiteReleaseDiffers
        exp_alerts:
          - exp_labels: {severity: warning, site: b, version: v1}
            exp_annotations: {summary: "Site b has run release v1 for 14 days, and no coordinator does"}

  - name: the escalations of two coordinators add up, and those of the week do not count
    interval: 3h
    input_series:
      - {series: 'oncopool_site_escalations{instance="c0", site="a", period="hour"}', values: 6+0x3}
      - {series: 'oncopool_site_escalations{instance="c1", site="a", period="hour"}', values: 5+0x3}
      - {series: 'oncopool_site_escalations{instance="c0", site="b", period="hour"}', values: 9+0x3}
      - {series: 'oncopool_site_escalations{instance="c0", site="b", period="week"}', values: 900+0x3}
    alert_rule_test:
      - eval_time: 6h
        alertname: OncopoolSiteCausesEscalations
        exp_alerts:
          - exp_labels: {severity: warning, site: a}
            exp_annotations: {summary: "11 answers of the last hour escalated for a coverage to which site a could have added"}
