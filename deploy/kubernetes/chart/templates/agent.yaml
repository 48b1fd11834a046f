{{- if .Values.agents.enabled }}
{{- $enrol := .Values.agents.enrol }}
# Some clusters, such as GKE's, admit the agents' priority class only in a namespace whose quota names it.
apiVersion: v1
kind: ResourceQuota
metadata:
  name: fenceline-agent
spec:
  hard: { pods: 1G }
  scopeSelector:
    matchExpressions: [{ scopeName: PriorityClass, operator: In, values: [system-node-critical] }]
---
# One agent on each machine. docs/deployment.md explains the users and the mounts.
# It mounts a hostPath, so its namespace needs the Pod Security level "privileged".
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: fenceline-agent
spec:
  selector:
    matchLabels: { app: fenceline-agent }
  # The new pod gets ready beside the old one, and takes over when that stops.
  minReadySeconds: 15
  updateStrategy:
    type: RollingUpdate
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  template:
    metadata:
      labels: { app: fenceline-agent }
      # The autoscaler then stops the agent, and so drains the host, before it removes the machine.
      annotations: { cluster-autoscaler.kubernetes.io/enable-ds-eviction: "true" }
    spec:
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      {{- if $enrol.authority }}
      serviceAccountName: fenceline-agent
      {{- end }}
      tolerations: {{ toJson .Values.agents.tolerations }}
      initContainers:
        # The kubelet makes the directory for root, and open to all.
        - name: directory
          image: {{ include "fenceline.image" . }}
          command: [install, -d, -o, "7400", -g, "7401", -m, "750", /run/fenceline, /var/lib/fenceline-agent]
          securityContext:
            runAsUser: 0
            capabilities: { drop: [ALL], add: [CHOWN, FOWNER] }
          volumeMounts:
            - { name: shared, mountPath: /run/fenceline }
            - { name: evidence, mountPath: /var/lib/fenceline-agent }
        {{- if $enrol.authority }}
        - name: credential-directory
          image: {{ include "fenceline.image" . }}
          command: [install, -d, -o, "7400", -g, "7400", -m, "700", /etc/fenceline/agent]
          securityContext:
            runAsUser: 0
            capabilities: { drop: [ALL], add: [CHOWN, FOWNER] }
          volumeMounts:
            - { name: credential, mountPath: /etc/fenceline/agent }
        # A machine that has its credential asks nobody, so it starts during an outage too.
        - name: enrol
          image: {{ include "fenceline.image" . }}
          command: [tini, --, /opt/fenceline/bin/fenceline]
          args:
            [credential, join, /run/identity/token, --out, /etc/fenceline/agent, --authority, /run/identity/authority.pem,
             --nodes, {{ include "fenceline.nodes" . }}{{ with $enrol.feeders }}, --feeders, {{ join "," . | quote }}{{ end }}]
          securityContext:
            runAsUser: 7400
            runAsGroup: 7400
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: credential, mountPath: /etc/fenceline/agent }
            - { name: identity, mountPath: /run/identity, readOnly: true }
        {{- end }}
      containers:
        - name: agent
          image: {{ include "fenceline.image" . }}
          command: [tini, --, /opt/fenceline/bin/fenceline]
          args:
            [agent, --standby, --drain-on-stop, --config, /etc/fenceline/agent/agent.json, --ready-file, /run/probe/ready,
             --evidence-dir, /var/lib/fenceline-agent]
          # A pod that the log does not admit is never ready, which stops the rollout.
          readinessProbe:
            exec: { command: [test, -f, /run/probe/ready] }
            periodSeconds: 2
          securityContext:
            runAsUser: 7400
            runAsGroup: 7400
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          resources:
            requests: {{ toJson .Values.agents.requests }}
          volumeMounts:
            - { name: shared, mountPath: /run/fenceline }
            - { name: evidence, mountPath: /var/lib/fenceline-agent }
            - { name: credential, mountPath: /etc/fenceline/agent }
            - { name: probe, mountPath: /run/probe }
      volumes:
        - name: probe
          emptyDir: { medium: Memory }
        - name: shared
          hostPath: { path: /run/fenceline, type: DirectoryOrCreate }
        - name: evidence
          hostPath: { path: /var/lib/fenceline-agent, type: DirectoryOrCreate }
        # Each machine has a credential of its own, so that none can report for another.
        - name: credential
          hostPath: { path: /etc/fenceline/agent, type: {{ if $enrol.authority }}DirectoryOrCreate{{ else }}Directory{{ end }} }
{{- if $enrol.authority }}
        - name: identity
          projected:
            sources:
              - serviceAccountToken: { path: token, audience: {{ quote $enrol.audience }}, expirationSeconds: 600 }
              - configMap: { name: fenceline-authority }
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: fenceline-agent
automountServiceAccountToken: false
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: fenceline-authority
data:
  authority.pem: {{ quote $enrol.authority }}
{{- end }}
{{- end }}
