# It outlives the release and the volumes.
apiVersion: v1
kind: ConfigMap
metadata:
  name: regrid-installed
  annotations: {helm.sh/resource-policy: keep}
data:
  purpose: While this exists, the chart founds no cluster in this namespace.
{{- if not (include "regrid.whyNotFound" .) }}
---
# As a hook it is no part of the release, so a rollback does not bring it back.
apiVersion: batch/v1
kind: Job
metadata:
  name: regrid-found
  annotations:
    helm.sh/hook: post-install
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  activeDeadlineSeconds: 900
  template:
    metadata:
      labels: {app.kubernetes.io/name: regrid-found}
    spec:
      {{- include "regrid.pod" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: found
          {{- include "regrid.container" . | nindent 10 }}
          args: [init, --creds=/creds, --wait=5m, "--addr={{ include "regrid.addresses" (list .Values.nodes 7400) }}"]
          resources:
            limits: {cpu: "1", memory: 256Mi}
            requests: {cpu: 100m}
          volumeMounts:
            - {name: creds, mountPath: /creds, readOnly: true}
      volumes:
        {{- include "regrid.login" "admin.password" | nindent 8 }}
{{- else if lookup "batch/v1" "Job" .Release.Namespace "regrid-found" }}
---
# An uninstall deletes no hook, so an interrupted install's would found these nodes. This one takes its place, and runs nothing.
apiVersion: batch/v1
kind: Job
metadata:
  name: regrid-found
  annotations:
    helm.sh/hook: pre-install,pre-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  completions: 0
  template:
    spec:
      {{- include "regrid.pod" . | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: idle
          {{- include "regrid.container" . | nindent 10 }}
{{- end }}
