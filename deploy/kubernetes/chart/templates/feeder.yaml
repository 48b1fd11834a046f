{{- if .Values.feeders.enabled }}
# One feeder on each machine that is set aside for it. docs/deployment.md has the steps.
# It mounts a hostPath, so its namespace needs the Pod Security level "privileged".
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: fenceline-feeder
spec:
  selector:
    matchLabels: { app: fenceline-feeder }
  # One is replaced at a time, and its hosts are back before the next goes.
  minReadySeconds: 15
  template:
    metadata:
      labels: { app: fenceline-feeder }
    spec:
      automountServiceAccountToken: false
      nodeSelector: { fenceline.io/feeder: "" }
      tolerations:
        - { key: fenceline.io/feeder, operator: Exists, effect: NoSchedule }
      # A feeder is trusted like a log node, so it never shares a kernel with components.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              namespaceSelector: {}
              labelSelector:
                matchLabels: { app: fenceline-agent }
      # Agents know a feeder by its machine's address.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      containers:
        - name: feeder
          image: {{ include "fenceline.image" . }}
          command: [tini, --, /opt/fenceline/bin/fenceline]
          args: [feeder, --config, /etc/fenceline/feeder/feeder.json, --metrics, "0.0.0.0:7405"]
          env:
            # A log node's pod that is replaced has a new address.
            - name: FENCELINE_JAVA_OPTS
              value: -Dsun.net.inetaddr.ttl=2 -Dsun.net.inetaddr.negative.ttl=1
          ports:
            - { name: agents, containerPort: 7404 }
            - { name: metrics, containerPort: 7405 }
          readinessProbe:
            httpGet: { port: metrics, path: /metrics }
            periodSeconds: 2
          securityContext:
            runAsUser: 7400
            runAsGroup: 7400
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          # No CPU limit, since throttling would delay every receipt.
          resources:
            requests: { cpu: "1", memory: 1Gi }
          volumeMounts:
            - { name: credential, mountPath: /etc/fenceline/feeder, readOnly: true }
      volumes:
        # Each has a credential of its own, so that one can be withdrawn alone.
        - name: credential
          hostPath: { path: /etc/fenceline/feeder, type: Directory }
{{- end }}
