{{- $all := dict "root" . "role" "supervisor" "values" .Values.supervisor }}
{{- $timeout := int .Values.supervisor.drainTimeoutSeconds }}
{{- $zones := .Values.supervisor.zones | default list }}
{{- $updated := .Values.supervisor.updateZone | default "" }}
{{- if and $updated (not (has $updated $zones)) }}{{ fail "supervisor.updateZone must be one of supervisor.zones" }}{{ end }}
{{- range $zone := $zones | default (list "") }}
{{- $args := list "--forward-logs" "--drain-on-stop" (printf "--drain-timeout=%ds" $timeout) }}
{{- if $zone }}{{ $args = append $args (printf "--zone=%s" $zone) }}{{ end }}
{{- /* Each StatefulSet rolls by itself, and no disruption budget limits that. */}}
{{- $held := and (gt (len $zones) 1) (ne $zone $updated) }}
{{ include "sluice.statefulSet" (merge (dict "zone" $zone "held" $held "args" $args "graceSeconds" (add $timeout 15) "ports" (dict "peers" 7404)) $all) }}
---
{{- end }}
{{- /* One budget covers every zone. */}}
{{ include "sluice.disruptionBudget" $all }}
