# Run with: promtool test rules deploy/prometheus/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: three store nodes, one of which stops being ready after 5 minutes
    interval: 1m
    input_series:
      - {series: 'oncopool_configured_store_nodes{instance="a"}', values: 3+0x10}
      - {series: 'oncopool_node_info{instance="a", name="a", role="store"}', values: 1+0x10}
      - {series: 'oncopool_node_info{instance="b", name="b", role="store"}', values: 1+0x10}
      - {series: 'oncopool_node_info{instance="c", name="c", role="store"}', values: 1+0x4 stale}
      - {series: 'oncopool_ready{instance="a"}', values: 1+0x10}
      - {series: 'oncopool_ready{instance="b"}', values: 1+0x10}
      - {series: 'oncopool_ready{instance="c"}', values: 1+0x4 stale}
    alert_rule_test:
      - {eval_time: 4m, alertname: OncopoolStoreAtRisk, exp_alerts: []}
      - eval_time: 8m
        alertname: OncopoolStoreAtRisk
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The store has no quorum, or loses it with one more node"}
  - name: one store disk has room, one is low but steady, and one is low and filling
    interval: 1m
    input_series:
      - {series: 'oncopool_store_disk_free_bytes{instance="a"}', values: 5e10-1e7x30}
      - {series: 'oncopool_store_disk_free_bytes{instance="b"}', values: 9e9+0x30}
      - {series: 'oncopool_store_disk_free_bytes{instance="c"}', values: 9e9-1e7x30}
      - {series: 'oncopool_store_disk_required_free_bytes{instance="a"}', values: 1e10+0x30}
      - {series: 'oncopool_store_disk_required_free_bytes{instance="b"}', values: 1e10+0x30}
      - {series: 'oncopool_store_disk_required_free_bytes{instance="c"}', values: 1e10+0x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: OncopoolStoreDiskLow
        exp_alerts:
          - {exp_labels: {severity: warning, instance: b}, exp_annotations: {summary: "b is short of disk space"}}
          - {exp_labels: {severity: warning, instance: c}, exp_annotations: {summary: "c is short of disk space"}}
      - eval_time: 30m
        alertname: OncopoolStoreDiskFilling
        exp_alerts:
          - exp_labels: {severity: critical, instance: c}
            exp_annotations: {summary: "The disk of c is nearly full, or will be within three days"}
  - name: one store node misses its second daily backup
    interval: 1m
    input_series:
      - {series: 'oncopool_store_last_backup_timestamp_seconds{instance="a"}', values: 1+0x1440 86400+0x1440}
      - {series: 'oncopool_store_last_backup_timestamp_seconds{instance="b"}', values: 1+0x2880}
    alert_rule_test:
      - {eval_time: 35h, alertname: OncopoolStoreBackupOld, exp_alerts: []}
      - eval_time: 40h
        alertname: OncopoolStoreBackupOld
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "b has no backup from the last 36 hours"}
  - name: one query in ten fails from the tenth minute
    interval: 1m
    input_series:
      - {series: 'oncopool_queries_total{result="suggestion"}', values: 0+90x20}
      - {series: 'oncopool_queries_total{result="unavailable"}', values: 0+0x9 10+10x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: OncopoolQueriesFailing, exp_alerts: []}
      - eval_time: 20m
        alertname: OncopoolQueriesFailing
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "More than 1% of queries get 503"}
  - name: one of three store nodes stays down for three days
    interval: 1m
    input_series:
      - {series: 'oncopool_configured_store_nodes{instance="a"}', values: 3+0x4320}
      - {series: 'oncopool_node_info{instance="a", name="a", role="store"}', values: 1+0x4320}
      - {series: 'oncopool_node_info{instance="b", name="b", role="store"}', values: 1+0x4320}
      - {series: 'oncopool_ready{instance="a"}', values: 1+0x4320}
      - {series: 'oncopool_ready{instance="b"}', values: 1+0x4320}
    alert_rule_test:
      - eval_time: 3d
        alertname: OncopoolStoreAtRisk
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The store has no quorum, or loses it with one more node"}
  - name: one coordinator stops being ready, and then the other one stops
    interval: 1m
    input_series:
      - {series: 'oncopool_node_info{instance="a", role="coordinator"}', values: 1+0x15}
      - {series: 'oncopool_node_info{instance="b", role="coordinator"}', values: 1+0x9 stale}
      - {series: 'oncopool_ready{instance="a"}', values: 1 0+0x14}
      - {series: 'oncopool_ready{instance="b"}', values: 1+0x9 stale}
    alert_rule_test:
      - {eval_time: 9m, alertname: OncopoolOutage, exp_alerts: []}
      - eval_time: 12m
        alertname: OncopoolOutage
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No coordinator can answer queries; /readyz names the cause"}
  - name: the largest site goes offline in the tenth minute, and every query escalates
    interval: 1m
    input_series:
      - {series: 'oncopool_site_coverage_ratio{instance="a"}', values: 1+0x9 0.95+0x30}
      - {series: 'oncopool_patient_coverage_ratio{instance="a"}', values: 1+0x9 0.6+0x30}
      - {series: 'oncopool_site_unavailable{instance="a", site="large"}', values: 0+0x9 1+0x30}
      - {series: 'oncopool_queries_total{result="insufficient_evidence"}', values: 0+10x40}
      - {series: oncopool_coverage_escalations_total, values: 0+0x9 10+10x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: OncopoolCoverageLow, exp_alerts: []}
      - {eval_time: 9m, alertname: OncopoolQueriesEscalating, exp_alerts: []}
      - eval_time: 30m
        alertname: OncopoolCoverageLow
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The available sites are below the required coverage, so common profiles escalate"}
      - eval_time: 30m
        alertname: OncopoolQueriesEscalating
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "More than 10% of queries escalate because sites are missing or refuse"}
      - eval_time: 30m
        alertname: OncopoolSiteUnavailable
        exp_alerts:
          - exp_labels: {severity: warning, site: large}
            exp_annotations: {summary: "Site large is offline, paused or late, or has a failing disk or a spent budget"}
  - name: a store node stays damaged, and denies one write
    interval: 1m
    input_series:
      - {series: 'oncopool_store_damaged{instance="a"}', values: 1+0x20}
      - {series: 'oncopool_store_denied_writes_total{instance="a"}', values: 0+0x15 1+0x5}
    alert_rule_test:
      - {eval_time: 10m, alertname: OncopoolStoreDamaged, exp_alerts: []}
      - {eval_time: 10m, alertname: OncopoolStoreWriteDenied, exp_alerts: []}
      - eval_time: 20m
        alertname: OncopoolStoreDamaged
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a has a corrupt file, and too few peers to repair it"}
      - eval_time: 20m
        alertname: OncopoolStoreWriteDenied
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a denied a write that the client's certificate does not cover"}
  - name: site a has a low budget and a slow link and is often missing, and site b is healthy
    interval: 1m
    input_series:
      - {series: 'oncopool_site_condition{site="a", condition="budget_low"}', values: 1+0x70}
      - {series: 'oncopool_site_heard_ratio{site="a", period="hour"}', values: 0.7+0x70}
      - {series: 'oncopool_site_heard_ratio{site="b", period="hour"}', values: 0.98+0x70}
      - {series: 'oncopool_site_round_trip_seconds{site="a"}', values: 0.3+0x70}
      - {series: 'oncopool_site_round_trip_seconds{site="b"}', values: 0.02+0x70}
    alert_rule_test:
      - eval_time: 65m
        alertname: OncopoolSiteCondition
        exp_alerts:
          - exp_labels: {severity: warning, site: a, condition: budget_low}
            exp_annotations: {summary: "Site a reports budget_low"}
      - eval_time: 65m
        alertname: OncopoolSiteOftenMissing
        exp_alerts:
          - exp_labels: {severity: warning, site: a}
            exp_annotations: {summary: "More than 10% of the answers lack site a"}
      - eval_time: 65m
        alertname: OncopoolSiteLinkSlow
        exp_alerts:
          - exp_labels: {severity: warning, site: a}
            exp_annotations: {summary: "The round trip to site a exceeds 150 ms"}
