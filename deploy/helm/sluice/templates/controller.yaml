{{- $part := dict "root" . "role" "controller" "values" .Values.controller "args" list "graceSeconds" 30 }}
{{- $part = merge $part (dict "ports" (dict "peers" 7401 "admin" 7402) "port" 7402 "target" "admin") }}
{{ include "sluice.statefulSet" $part }}
---
{{ include "sluice.service" $part }}
---
{{ include "sluice.disruptionBudget" $part }}
