# One hospital's site with its monthly refresh. docs/kubernetes.md has the steps.
apiVersion: v1
kind: ConfigMap
metadata: {name: oncopool-refresh}
data:
  refresh.toml: |
    version = 1
    file = "/srv/exports/cases.csv"
    backup_dir = "/var/backups/oncopool"
---
# The key, the secret, the evidence, the ledger and the audit log.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: oncopool-site}
spec:
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: 20Gi}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: oncopool-backups}
spec:
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: 20Gi}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: oncopool-exports}
spec:
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: 10Gi}}
---
# The admin port has no authentication. The kubelet's probes are exempt from network policies.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: oncopool-site}
spec:
  podSelector: {matchLabels: {app.kubernetes.io/name: oncopool-site}}
  policyTypes: [Ingress]
  ingress:
    - from: [{namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: monitoring}}}]
      ports: [{port: admin}]
---
apiVersion: v1
kind: Service
metadata:
  name: oncopool-site
  labels: {app.kubernetes.io/name: oncopool-site}
spec:
  clusterIP: None
  selector: {app.kubernetes.io/name: oncopool-site}
  ports: [{name: admin, port: 9464, targetPort: admin}]
---
# A site must not run twice. Unlike a Deployment, a StatefulSet replaces a pod only after it has ended.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: oncopool-site}
spec:
  replicas: 1
  serviceName: oncopool-site
  selector: {matchLabels: {app.kubernetes.io/name: oncopool-site}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: oncopool-site}
      annotations: {kubectl.kubernetes.io/default-container: refresh}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: enrol
          image: registry.example/oncopool:VERSION
          command:
            - sh
            - -ec
            - |
              test -e site/node.toml || oncopool enrol --token-file /run/enrolment/token --dir site --admin-address 0.0.0.0:9464
              ln -sf /etc/oncopool/refresh.toml site/refresh.toml
          securityContext: &container-security
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: site, mountPath: /var/lib/oncopool}
            - {name: enrolment, mountPath: /run/enrolment, readOnly: true}
      containers:
        # It has no readiness probe, because a paused site is never ready, which would block every update.
        - name: site
          image: registry.example/oncopool:VERSION
          ports: [{name: admin, containerPort: 9464}]
          livenessProbe:
            httpGet: {path: /healthz, port: admin}
            timeoutSeconds: 5
            failureThreshold: 12
          # Both requests allow for 200,000 patients, and this one for a withdrawal (Memory in docs/site.md).
          # With a dense panel, request 5Gi here and 4Gi for refresh, and 10Gi more storage for each year.
          resources: {requests: {cpu: 100m, memory: 2Gi}}
          securityContext: *container-security
          volumeMounts:
            - {name: site, mountPath: /var/lib/oncopool}
        # An import reaches the site through a socket in the pod's network namespace, so this cannot be a CronJob.
        - name: refresh
          image: registry.example/oncopool:VERSION
          command:
            - sh
            - -c
            - |
              trap 'kill $!; wait; exit 0' TERM
              while true; do
                sleep "$CHECK_INTERVAL_SECONDS" & wait
                ONCOPOOL_ACTOR=schedule oncopool site refresh --config site/node.toml --if-due & wait
              done
          env: [{name: CHECK_INTERVAL_SECONDS, value: "3600"}]
          resources: {requests: {cpu: 10m, memory: 2Gi}}
          securityContext: *container-security
          volumeMounts:
            - {name: site, mountPath: /var/lib/oncopool}
            - {name: backups, mountPath: /var/backups/oncopool}
            - {name: exports, mountPath: /srv/exports}
            - {name: refresh, mountPath: /etc/oncopool, readOnly: true}
      volumes:
        - {name: site, persistentVolumeClaim: {claimName: oncopool-site}}
        - {name: backups, persistentVolumeClaim: {claimName: oncopool-backups}}
        - {name: exports, persistentVolumeClaim: {claimName: oncopool-exports}}
        - {name: refresh, configMap: {name: oncopool-refresh}}
        - {name: enrolment, secret: {secretName: oncopool-enrolment, optional: true}}
