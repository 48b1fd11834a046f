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
      initContainers:
        # The kubelet makes the directory for root, and open to all.
        - name: directory
          image: fenceline:0.5.0
          command: [install, -d, -o, "7400", -g, "7401", -m, "750", /run/fenceline, /var/lib/fenceline-agent]
          securityContext:
            runAsUser: 0
            capabilities: { drop: [ALL], add: [CHOWN, FOWNER] }
          volumeMounts:
            - { name: shared, mountPath: /run/fenceline }
            - { name: evidence, mountPath: /var/lib/fenceline-agent }
      containers:
        - name: agent
          image: fenceline:0.5.0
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
          # No CPU limit, since throttling would delay every receipt. The table's pages count as
          # this container's memory: 1.25 bytes a grant, so this request suits 700 million.
          resources:
            requests: { cpu: 500m, memory: 1Gi }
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
          hostPath: { path: /etc/fenceline/agent, type: Directory }
