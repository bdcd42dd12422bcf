{{- if .Values.backup.enabled }}
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: regrid-backups
  annotations: {helm.sh/resource-policy: keep}
spec:
  accessModes: [ReadWriteOnce]
  {{- with .Values.backup.storageClass }}
  storageClassName: {{ quote . }}
  {{- end }}
  resources:
    requests: {storage: {{ .Values.backup.storage }}}
---
apiVersion: v1
kind: Service
metadata:
  name: regrid-backup
spec:
  selector: {app.kubernetes.io/name: regrid-backup}
  ports:
    - {name: http, port: 9399}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: regrid-backup
spec:
  # The volume cannot be on two machines.
  strategy: {type: Recreate}
  selector:
    matchLabels: {app.kubernetes.io/name: regrid-backup}
  template:
    metadata:
      labels: {app.kubernetes.io/name: regrid-backup}
    spec:
      {{- include "regrid.pod" . | nindent 6 }}
      containers:
        - name: backup
          {{- include "regrid.container" . | nindent 10 }}
          {{- with .Values.backup }}
          args: [backup, schedule, --every={{ .every }}, --keep={{ int .keep }}, --keep-days={{ int .keepDays }}]
          resources:
            requests: {cpu: 250m}
            limits: {cpu: "2", memory: {{ .memory }}}
          {{- end }}
          env:
            - {name: REGRID_ADDR, value: "{{ include "regrid.addresses" (list (min 5 .Values.nodes) 7400) }}"}
            - {name: REGRID_CREDS, value: /creds}
            - {name: REGRID_BACKUPS, value: /data}
            - {name: REGRID_HTTP, value: ":9399"}
          ports:
            - {name: http, containerPort: 9399}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: creds, mountPath: /creds, readOnly: true}
      volumes:
        - name: data
          persistentVolumeClaim: {claimName: regrid-backups}
        {{- include "regrid.login" "reader.password" | nindent 8 }}
{{- end }}
