{{- $delay := int .Values.gateway.stopDelaySeconds }}
{{- $args := list (printf "--stop-delay=%ds" $delay) }}
{{- $port := 80 }}
{{- if .Values.gateway.tlsSecrets }}
{{- $args = append $args "--tls-dir=/etc/sluice-certificates" }}
{{- $port = 443 }}
{{- end }}
{{- /* After the delay, requests have 10 s to finish. */}}
{{- $part := dict "root" . "role" "gateway" "values" .Values.gateway "args" $args "graceSeconds" (add $delay 20) }}
{{- $part = merge $part (dict "ports" (dict "peers" 7403 "clients" 8080) "port" $port "target" "clients") }}
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "sluice.metadata" $part | nindent 2 }}
spec:
  replicas: {{ .Values.gateway.replicas }}
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels:
      {{- include "sluice.selector" $part | nindent 6 }}
  template:
    {{- include "sluice.pod" $part | nindent 4 }}
---
{{ include "sluice.service" $part }}
---
{{ include "sluice.disruptionBudget" $part }}
