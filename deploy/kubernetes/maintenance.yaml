# A shell on the volumes of a stopped site, for a restore or a new enrolment. docs/kubernetes.md has the steps.
apiVersion: v1
kind: Pod
metadata: {name: oncopool-maintenance}
spec:
  automountServiceAccountToken: false
  terminationGracePeriodSeconds: 1
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: maintenance
      image: registry.example/oncopool:VERSION
      command: [sleep, "86400"]
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: site, mountPath: /var/lib/oncopool}
        - {name: backups, mountPath: /var/backups/oncopool}
  volumes:
    - {name: site, persistentVolumeClaim: {claimName: oncopool-site}}
    - {name: backups, persistentVolumeClaim: {claimName: oncopool-backups}}
