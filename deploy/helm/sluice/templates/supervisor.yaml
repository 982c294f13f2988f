{{- $all := dict "root" . "role" "supervisor" "values" .Values.supervisor }}
{{- $timeout := int .Values.supervisor.drainTimeoutSeconds }}
{{- range $zone := .Values.supervisor.zones | default (list "") }}
{{- $args := list "--forward-logs" "--drain-on-stop" (printf "--drain-timeout=%ds" $timeout) }}
{{- if $zone }}{{ $args = append $args (printf "--zone=%s" $zone) }}{{ end }}
{{ include "sluice.statefulSet" (merge (dict "zone" $zone "args" $args "graceSeconds" (add $timeout 15) "ports" (dict "peers" 7404)) $all) }}
---
{{- end }}
{{- /* One budget covers every zone. */}}
{{ include "sluice.disruptionBudget" $all }}
