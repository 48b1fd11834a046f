{{- define "fenceline.image" -}}
{{ .Values.image | default (printf "fenceline:%s" .Chart.AppVersion) | quote }}
{{- end }}

{{- define "fenceline.nodes" -}}
{{- $nodes := list }}
{{- range until 5 }}
{{- $nodes = append $nodes (printf "fenceline-log-%d.fenceline-log.%s.svc.cluster.local:7403" . $.Release.Namespace) }}
{{- end }}
{{- .Values.agents.enrol.nodes | default $nodes | join "," | quote }}
{{- end }}
