{{- /* A smaller StatefulSet loses its pods all at once. That takes no more than an upgrade that leaves out the value. */}}
{{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace "regrid" | dig "spec" "replicas" 0 }}
{{- if gt (sub $running .Values.nodes) 1 }}
{{- fail (printf "nodes is %v, but there are %v: shrink by one at a time, each after 'regrid node remove'" .Values.nodes $running) }}
{{- end }}
apiVersion: v1
kind: Service
metadata:
  name: regrid-nodes
spec:
  clusterIP: None
  # A node is not ready until it has reached the others by these names.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: regrid}
  # Datagrams go straight to port 7400 of a pod, which needs no entry. Do not add one for UDP, here or below:
  # Helm 3 and kubectl apply merge ports by their number, so it would replace the one for TCP.
  ports:
    - {name: clients, port: 7400}
    - {name: peers, port: 8400}
    - {name: https, port: 9400}
    - {name: cluster-clients, port: 10400}
---
apiVersion: v1
kind: Service
metadata:
  name: regrid
spec:
  selector: {app.kubernetes.io/name: regrid}
  ports:
    - {name: clients, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: regrid
spec:
  # An unready pod counts, so the next may go only when /readyz of the last says so.
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: regrid}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: regrid
spec:
  serviceName: regrid-nodes
  replicas: {{ .Values.nodes }}
  # No node is ready alone, before `regrid init` or after a power cut.
  podManagementPolicy: Parallel
  # A rolling update would delete a pod even while the majority needs it. Run rollout.sh after a change instead.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: regrid}
  template:
    metadata:
      labels: {app.kubernetes.io/name: regrid}
      {{- with .Values.podAnnotations }}
      annotations: {{ toJson . }}
      {{- end }}
    spec:
      {{- include "regrid.pod" . | nindent 6 }}
      terminationGracePeriodSeconds: 35
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: regrid}
      {{- if .Values.zones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: {{ .Values.zones }}
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: regrid}
      {{- end }}
      containers:
        - name: regrid
          {{- include "regrid.container" . | nindent 10 }}
          args: {{ prepend .Values.flags "serve" | toJson }}
          env:
            - {name: REGRID_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: REGRID_HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # Kubernetes 1.35 and later copy this label from the machine.
            - {name: REGRID_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: REGRID_ADVERTISE, value: "$(REGRID_NAME).regrid-nodes.$(NAMESPACE).svc:7400"}
            - {name: REGRID_PEER_ADVERTISE, value: "$(REGRID_NAME).regrid-nodes.$(NAMESPACE).svc:8400"}
            # A pod that has lost its volume finds the cluster only through these, so they are as many as the replicas.
            - {name: REGRID_JOIN, value: "{{ include "regrid.addresses" (list (min 5 .Values.nodes) 8400) }}"}
            - {name: REGRID_CREDS, value: /creds}
            - {name: REGRID_MARKER_DIR, value: /markers}
            {{- if .Values.hostPaths }}
            - {name: REGRID_GENERATION, value: /machine}
            {{- end }}
            - {name: REGRID_LOG_FORMAT, value: json}
          ports:
            - {name: clients, containerPort: 7400}
            - {name: peers, containerPort: 8400}
            - {name: https, containerPort: 9400}
            - {name: cluster-clients, containerPort: 10400}
          # The ports open once the data is loaded, for which this allows half an hour.
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: &size {cpu: {{ quote .Values.cpu }}, memory: {{ .Values.memory }}}
            limits: *size
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: creds, mountPath: /creds, readOnly: true}
            - {name: markers, mountPath: /markers}
            {{- if .Values.hostPaths }}
            - {name: sys, mountPath: /machine/sys, readOnly: true}
            {{- end }}
      volumes:
        - name: creds
          secret: {secretName: regrid-creds, defaultMode: 288} # 0440
        {{- if .Values.hostPaths }}
        # The machine's tmpfs, so that the marker outlives the pod but not a reboot.
        - name: markers
          hostPath: {path: /dev/shm, type: Directory}
        # Under QEMU this tells that the machine was put back to a snapshot. A container's own /sys/firmware is empty.
        - name: sys
          hostPath: {path: /sys, type: Directory}
        {{- else }}
        - name: markers
          emptyDir: {medium: Memory}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage }}}
