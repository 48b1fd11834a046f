{{- if .Values.log.enabled }}
# Five log nodes in three zones, so that any one zone can be lost. docs/deployment.md has the steps.
# Each zone is a site, which a node learns from the node.json that it is sent once its pod is placed.
# They meet the Pod Security level "restricted".
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: fenceline-log
spec:
  serviceName: fenceline-log
  replicas: 5
  # No node is ready until the others run, so they cannot start in turn.
  podManagementPolicy: Parallel
  # Longer than DNS answers are cached, so that everyone has found a node before the next goes.
  minReadySeconds: 75
  selector:
    matchLabels: { app: fenceline-log }
  template:
    metadata:
      labels: { app: fenceline-log }
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        seccompProfile: { type: RuntimeDefault }
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app: fenceline-log }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: fenceline-log }
      initContainers:
        # A Secret would be mounted by every replica, and give each machine all the nodes' keys.
        - name: files
          image: {{ include "fenceline.image" . }}
          command: [tini, --]
          args: [sh, -c, "until test -f /var/lib/fenceline-log/installed; do sleep 1; done"]
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/fenceline-log }
      containers:
        - name: log
          image: {{ include "fenceline.image" . }}
          command: [tini, --, /opt/fenceline/bin/fenceline]
          args: [log, --config, /var/lib/fenceline-log/node.json]
          env:
            # A pod that is replaced has a new address.
            - name: FENCELINE_JAVA_OPTS
              value: -Xmx{{ .Values.log.heap }} -Dsun.net.inetaddr.ttl=2 -Dsun.net.inetaddr.negative.ttl=1
          ports:
            - { name: peers, containerPort: 7401 }
            - { name: agents, containerPort: 7402 }
            - { name: api, containerPort: 7403 }
          startupProbe:
            httpGet: { scheme: HTTPS, port: api, path: /healthz }
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: { scheme: HTTPS, port: api, path: /healthz }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { scheme: HTTPS, port: api, path: /readyz }
            periodSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          resources:
            requests: {{ toJson .Values.log.requests }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/fenceline-log }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.log.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ quote .Values.log.storage }} }
---
apiVersion: v1
kind: Service
metadata:
  name: fenceline-log
spec:
  clusterIP: None
  # A node becomes ready by reaching the others.
  publishNotReadyAddresses: true
  selector: { app: fenceline-log }
  ports:
    - { name: peers, port: 7401 }
    - { name: agents, port: 7402 }
    - { name: api, port: 7403 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: fenceline-log
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: fenceline-log }
{{- end }}
