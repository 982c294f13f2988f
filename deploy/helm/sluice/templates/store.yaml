{{- if .Values.store.enabled }}
{{- if not .Values.store.disk.persistent }}{{ fail "store.disk.persistent must be true: the store has the only copy of every cell" }}{{ end }}
{{- if not .Values.controller.disk.persistent }}{{ fail "with store.enabled, controller.disk.persistent must be true: a store that restarts waits for what each controller remembers" }}{{ end }}
{{- $part := dict "root" . "role" "store" "values" .Values.store "args" list "graceSeconds" 30 }}
{{- $part = merge $part (dict "ports" (dict "s3" 7400) "port" 7400 "target" "s3") }}
{{ include "sluice.statefulSet" $part }}
---
{{ include "sluice.service" $part }}
{{- end }}
