{{- $all := dict "root" . "role" "supervisor" "values" .Values.supervisor }}
{{- $timeout := int .Values.supervisor.drainTimeoutSeconds }}
{{- $zones := .Values.supervisor.zones | default list }}
{{- $updated := .Values.supervisor.updateZone | default "" }}
{{- if and $updated (not (has $updated $zones)) }}{{ fail "supervisor.updateZone must be one of supervisor.zones" }}{{ end }}
{{- /* This is empty only if the chart is rendered without a cluster. */}}
{{- $sets := dict }}
{{- if gt (len $zones) 1 }}{{ $sets = lookup "apps/v1" "StatefulSet" .Release.Namespace "" }}{{ end }}
{{- range $zone := $zones | default (list "") }}
{{- $args := list "--forward-logs" "--drain-on-stop" (printf "--drain-timeout=%ds" $timeout) }}
{{- if $zone }}{{ $args = append $args (printf "--zone=%s" $zone) }}{{ end }}
{{- /* Each StatefulSet rolls by itself, and no disruption budget limits that. */}}
{{- $part := merge (dict "zone" $zone "args" $args "graceSeconds" (add $timeout 15) "ports" (dict "peers" 7404)) $all }}
{{- if and (gt (len $zones) 1) (ne $zone $updated) }}
{{- /* A revision says what each zone really runs, so that a rollback to it replaces what has changed since. */}}
{{- range $sets.items }}
{{- if eq .metadata.name (include "sluice.name" $part) }}{{ $_ := set $part "template" .spec.template }}{{ end }}
{{- end }}
{{- $_ := set $part "held" (empty $sets) }}
{{- end }}
{{ include "sluice.statefulSet" $part }}
---
{{- end }}
{{- /* One budget covers every zone. */}}
{{ include "sluice.disruptionBudget" $all }}
