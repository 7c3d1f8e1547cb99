# Run with: promtool test rules deploy/prometheus/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: three store nodes, one of which stops being ready after 5 minutes
    interval: 1m
    input_series:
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
