{{- if .Values.examples.enabled }}
# A pattern for components. Their image needs tini.
# It mounts a hostPath, so its namespace needs the Pod Security level "privileged".
apiVersion: apps/v1
kind: Deployment
metadata:
  name: importer
spec:
  replicas: 3
  selector:
    matchLabels: { app: importer }
  template:
    metadata:
      labels: { app: importer }
    spec:
      securityContext:
        # Lets it read the table and get a slot. It must never be in the agent's group, 7400.
        supplementalGroups: [7401]
      # Replicas share a user, and so could write each other's slots on one machine.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: importer }
      containers:
        - name: importer
          image: importer:1
          # The kernel does not deliver the guard's kill timer to PID 1, so an init goes first.
          command: [tini, --]
          args: [/opt/importer/run, /run/fenceline]
          securityContext:
            # Another number for each Deployment.
            runAsUser: 7501
            runAsGroup: 7501
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            # The directory, never single files: the agent replaces its socket when it starts.
            - { name: shared, mountPath: /run/fenceline }
      volumes:
        - name: shared
          hostPath: { path: /run/fenceline, type: Directory }
---
# A service in another language, which listens only on loopback, behind the sidecar's proxy.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: records
spec:
  selector:
    matchLabels: { app: records }
  template:
    metadata:
      labels: { app: records }
    spec:
      securityContext:
        supplementalGroups: [7401]
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: records }
      containers:
        - name: sidecar
          image: {{ include "fenceline.image" . }}
          command: [tini, --, /opt/fenceline/bin/fenceline]
          args:
            [sidecar, --host-dir, /run/fenceline, --name, records, --owner, portal-team, --service-port, "8081",
             --port, "8443", --bind, 0.0.0.0, --certificate, /run/tls/tls.crt, --key, /run/tls/tls.key]
          ports:
            - { name: https, containerPort: 8443 }
          securityContext:
            runAsUser: 7502
            runAsGroup: 7502
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: shared, mountPath: /run/fenceline }
            - { name: tls, mountPath: /run/tls, readOnly: true }
        - name: service
          image: records:1
          securityContext:
            runAsUser: 7503
            runAsGroup: 7503
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
      volumes:
        - name: shared
          hostPath: { path: /run/fenceline, type: Directory }
        - name: tls
          secret: { secretName: records-tls }
{{- end }}
