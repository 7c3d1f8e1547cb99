# Alert rules for nodes that Prometheus scrapes under job="oncopool".
# docs/monitoring.md says what to do about each alert.
groups:
  - name: oncopool-nodes
    rules:
      - alert: OncopoolNodeDown
        expr: up{job="oncopool"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
      - alert: OncopoolNodeNotReady
        expr: oncopool_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready; its /readyz names the cause"
      - alert: OncopoolCertificateExpiring
        expr: oncopool_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days; renewal is failing, or the root expires"
      - alert: OncopoolAuthorityUnreachable
        expr: time() - oncopool_authority_last_contact_timestamp_seconds > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the authority and receives no revocations"

  - name: oncopool-store
    rules:
      # True when at most 3 of 5, or 2 of 3, store nodes are ready.
      - alert: OncopoolStoreAtRisk
        expr: >-
          max(oncopool_configured_store_nodes)
          - 2 * (sum(oncopool_ready and on (instance) oncopool_node_info{role="store"}) or vector(0)) > -2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The store has no quorum, or loses it with one more node"
      - alert: OncopoolStoreDamaged
        expr: oncopool_store_damaged == 1
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a corrupt file, and too few peers to repair it"
      - alert: OncopoolStoreDiskLow
        expr: oncopool_store_disk_free_bytes < oncopool_store_disk_required_free_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of disk space"
      # Equal disks fill together, and every node then exits.
      - alert: OncopoolStoreDiskFilling
        expr: >-
          oncopool_store_disk_free_bytes < oncopool_store_disk_required_free_bytes
          and predict_linear(oncopool_store_disk_free_bytes[6h], 3 * 86400) < 2^30
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within three days"
      - alert: OncopoolStoreBackupOld
        expr: time() - oncopool_store_last_backup_timestamp_seconds > 36 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no backup from the last 36 hours"
      - alert: OncopoolStoreWriteDenied
        expr: increase(oncopool_store_denied_writes_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} denied a write that the client's certificate does not cover"

  - name: oncopool-queries
    rules:
      - alert: OncopoolOutage
        expr: absent(oncopool_ready == 1 and on (instance) oncopool_node_info{role="coordinator"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator can answer queries; /readyz names the cause"
      - alert: OncopoolCoverageLow
        expr: max(oncopool_site_coverage_ratio) < 0.8 or max(oncopool_patient_coverage_ratio) < 0.9
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The available sites are below the required coverage, so common profiles escalate"
      - alert: OncopoolQueriesEscalating
        expr: sum(rate(oncopool_coverage_escalations_total[15m])) / sum(rate(oncopool_queries_total[15m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 10% of queries escalate because sites are missing or refuse"
      - alert: OncopoolQueriesFailing
        expr: >-
          sum(rate(oncopool_queries_total{result=~"overloaded|unavailable"}[5m]))
          / sum(rate(oncopool_queries_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of queries get 503"
      - alert: OncopoolQueriesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(oncopool_query_duration_seconds_bucket[5m]))) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The slowest 1% of queries take more than 1 s"
      - alert: OncopoolCoordinatorWithoutSites
        expr: oncopool_attached_sites == 0 and max_over_time(oncopool_attached_sites[1d]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No site is connected to {{ $labels.instance }} any more"

  - name: oncopool-sites
    rules:
      - alert: OncopoolSiteUnavailable
        expr: avg by (site) (oncopool_site_unavailable) >= 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} is offline, paused or late, or has a failing disk or a spent budget"
      - alert: OncopoolSiteCondition
        expr: max by (site, condition) (oncopool_site_condition) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} reports {{ $labels.condition }}"
      - alert: OncopoolSiteOftenMissing
        expr: avg by (site) (oncopool_site_heard_ratio{period="hour"}) < 0.9 unless avg by (site) (oncopool_site_unavailable) >= 0.5
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "More than 10% of the answers lack site {{ $labels.site }}"
      - alert: OncopoolSiteLinkSlow
        expr: min by (site) (oncopool_site_round_trip_seconds) > 0.15
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The round trip to site {{ $labels.site }} exceeds 150 ms"
      - alert: OncopoolSiteBudgetLow
        expr: oncopool_site_budget_spent_points > 0.8 * oncopool_site_budget_limit_points
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has spent more than 80% of its disclosure budget"
      - alert: OncopoolSiteRefusing
        expr: increase(oncopool_site_replies_total{outcome="refused"}[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses queries: it is paused, or a budget is exhausted"
      - alert: OncopoolSiteRefreshFailed
        expr: oncopool_site_last_refresh_result{result!="succeeded"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The last refresh of {{ $labels.instance }} ended as {{ $labels.result }}"
      - alert: OncopoolSiteEvidenceOld
        expr: time() - (oncopool_site_evidence_timestamp_seconds > 0) > 45 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has imported no new data for 45 days"
      - alert: OncopoolSiteBackupOld
        expr: >-
          oncopool_site_last_backup_timestamp_seconds < oncopool_site_evidence_timestamp_seconds
          or (oncopool_site_last_backup_timestamp_seconds > 0) < time() - 45 * 86400
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no backup since its last import, or none from the last 45 days"

  # Coordinators export these metrics, so the network's operator gets the alerts without scraping a hospital.
  - name: oncopool-site-reports
    rules:
      - alert: OncopoolSiteCausesEscalations
        expr: sum by (site) (oncopool_site_escalations{period="hour"}) >= 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} answers of the last hour escalated for a coverage to which site {{ $labels.site }} could have added"
      - alert: OncopoolSiteReportsOldEvidence
        expr: time() - max by (site) (oncopool_site_imported_timestamp_seconds) > 45 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} has published no new data for 45 days"
      - alert: OncopoolSiteReportsNoBackup
        expr: >-
          max by (site) (oncopool_site_reported_backup_timestamp_seconds)
          < (max by (site) (oncopool_site_imported_timestamp_seconds) < time() - 86400)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} has taken no backup since its last import, over a day ago"
      - alert: OncopoolSiteReportsFailedRefresh
        expr: max by (site) (oncopool_site_reported_refresh_failed) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The last refresh of site {{ $labels.site }} failed"
      # The range keeps a short disconnection from restarting the 14 days.
      - alert: OncopoolSiteReleaseDiffers
        expr: >-
          group by (site, version) (last_over_time(oncopool_site_release_info[6h]))
          unless on (version) last_over_time(oncopool_node_info{role="coordinator"}[6h])
        for: 14d
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} has run release {{ $labels.version }} for 14 days, and no coordinator does"
