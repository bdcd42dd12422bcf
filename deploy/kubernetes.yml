# Five nodes over three zones. docs/operations.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: regrid-nodes
spec:
  clusterIP: None
  # A node is not ready until it has reached the others by these names.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: regrid}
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
  replicas: 5
  # No node is ready alone, before `regrid init` or after a power cut.
  podManagementPolicy: Parallel
  # A rolling update would delete a pod even while the majority needs it. Run rollout.sh after a change instead.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: regrid}
  template:
    metadata:
      labels: {app.kubernetes.io/name: regrid}
    spec:
      automountServiceAccountToken: false
      # They would be variables that start with REGRID_, which regrid reads as flags.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 35
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        # The default changes every file at each mount, after which the data looks restored from a backup.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: regrid}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: regrid}
      containers:
        - name: regrid
          image: registry.example.com/regrid:VERSION
          args: [serve]
          env:
            - {name: REGRID_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: REGRID_HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # Kubernetes 1.35 and later copy this label from the machine.
            - {name: REGRID_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: REGRID_ADVERTISE, value: "$(REGRID_NAME).regrid-nodes.$(NAMESPACE).svc:7400"}
            - {name: REGRID_PEER_ADVERTISE, value: "$(REGRID_NAME).regrid-nodes.$(NAMESPACE).svc:8400"}
            # A pod that has lost its volume finds the cluster only through these, so they are as many as the replicas.
            - {name: REGRID_JOIN, value: "regrid-0.regrid-nodes:8400,regrid-1.regrid-nodes:8400,regrid-2.regrid-nodes:8400,regrid-3.regrid-nodes:8400,regrid-4.regrid-nodes:8400"}
            - {name: REGRID_CREDS, value: /creds}
            - {name: REGRID_MARKER_DIR, value: /markers}
            - {name: REGRID_GENERATION, value: /machine}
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
          # The node sizes its workers and its memory budget by the limits.
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {cpu: "4", memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: creds, mountPath: /creds, readOnly: true}
            - {name: markers, mountPath: /markers}
            - {name: sys, mountPath: /machine/sys, readOnly: true}
      volumes:
        - name: creds
          secret: {secretName: regrid-creds, defaultMode: 288} # 0440
        # The machine's tmpfs, so that the marker outlives the pod but not a reboot.
        - name: markers
          hostPath: {path: /dev/shm, type: Directory}
        # Under QEMU this tells that the machine was put back to a snapshot. A container's own /sys/firmware is empty.
        - name: sys
          hostPath: {path: /sys, type: Directory}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 16Gi}
