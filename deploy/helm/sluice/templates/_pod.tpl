{{/*
Each template here takes a "part": a dict with root (the chart's context), role, values (the role's), and for a supervisor any zone.
*/}}

{{- define "sluice.name" -}}
{{- $name := list .root.Release.Name .role (.zone | default "") | compact | join "-" | lower | replace "_" "-" | replace "." "-" -}}
{{- if gt (len $name) 52 }}{{ fail (printf "%s is over the 52 characters that a StatefulSet's name may have: choose a shorter release name" $name) }}{{ end -}}
{{- $name -}}
{{- end }}

{{- define "sluice.selector" -}}
app.kubernetes.io/name: sluice
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- with .zone }}
sluice.dev/zone: {{ quote . }}
{{- end }}
{{- end }}

{{- define "sluice.metadata" -}}
name: {{ include "sluice.name" . }}
namespace: {{ .root.Release.Namespace | quote }}
labels:
  {{- include "sluice.selector" . | nindent 2 }}
  app.kubernetes.io/version: {{ .root.Chart.AppVersion | quote }}
  app.kubernetes.io/managed-by: {{ .root.Release.Service }}
{{- end }}

{{- define "sluice.claim" -}}
accessModes: [ReadWriteOnce]
resources: {requests: {storage: {{ quote .values.disk.size }}}}
{{- with .values.disk.storageClass }}
storageClassName: {{ quote . }}
{{- end }}
{{- end }}

{{/* A pod's template. The part also has args, ports and graceSeconds. */}}
{{- define "sluice.pod" -}}
{{- $all := .root.Values -}}
metadata:
  labels:
    {{- include "sluice.selector" . | nindent 4 }}
  annotations:
    {{- merge (dict) (.values.podAnnotations | default dict) (dict "prometheus.io/scrape" "true" "prometheus.io/port" "7410") | toYaml | nindent 4 }}
spec:
  serviceAccountName: {{ .root.Release.Name | quote }}
  automountServiceAccountToken: false
  # A release named sluice would otherwise set variables that begin with SLUICE_.
  enableServiceLinks: false
  terminationGracePeriodSeconds: {{ .graceSeconds }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  {{- with $all.image.pullSecrets }}
  imagePullSecrets:
    {{- range . }}
    - name: {{ quote . }}
    {{- end }}
  {{- end }}
  {{- with pick .values "tolerations" "affinity" "priorityClassName" }}
  {{- toYaml . | nindent 2 }}
  {{- end }}
  {{- $nodes := .values.nodeSelector | default dict | deepCopy }}
  {{- with .zone }}{{ $_ := set $nodes "topology.kubernetes.io/zone" . }}{{ end }}
  {{- with $nodes }}
  nodeSelector: {{ toJson . }}
  {{- end }}
  topologySpreadConstraints:
    {{- range list "kubernetes.io/hostname" "topology.kubernetes.io/zone" }}
    - topologyKey: {{ . }}
      maxSkew: 1
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels:
          {{- include "sluice.selector" $ | nindent 10 }}
    {{- end }}
  containers:
    - name: {{ .role }}
      image: {{ printf "%s:%s" (required "image.repository is needed: build an image with deploy/image" $all.image.repository) ($all.image.tag | default .root.Chart.AppVersion) | quote }}
      imagePullPolicy: {{ $all.image.pullPolicy }}
      args:
        {{- concat (list .role "--name=$(POD_NAME)" "--advertise=$(POD_IP)" "--metrics-listen=:7410") .args (.values.extraArgs | default list) | toYaml | nindent 8 }}
      env:
        - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        {{- range $name, $value := $all.env }}
        - {name: {{ quote $name }}, value: {{ quote $value }}}
        {{- end }}
      ports:
        - {name: metrics, containerPort: 7410}
        {{- range $name, $port := .ports }}
        - {name: {{ $name }}, containerPort: {{ $port }}}
        {{- end }}
      readinessProbe:
        httpGet: {path: /readyz, port: metrics}
        periodSeconds: 2
        timeoutSeconds: 2
      # A restart ends a supervisor's nodes too, so it follows only a minute of silence.
      livenessProbe:
        httpGet: {path: /healthz, port: metrics}
        periodSeconds: 10
        timeoutSeconds: 5
        failureThreshold: 6
      resources: {{ toJson .values.resources }}
      securityContext:
        readOnlyRootFilesystem: true
        allowPrivilegeEscalation: false
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: cluster, mountPath: /etc/sluice, readOnly: true}
        {{- if .values.disk }}
        - {name: disk, mountPath: /var/lib/sluice}
        {{- end }}
        {{- if .values.tlsSecrets }}
        - {name: certificates, mountPath: /etc/sluice-certificates, readOnly: true}
        {{- end }}
  volumes:
    - name: cluster
      secret:
        secretName: {{ quote $all.clusterSecret }}
        defaultMode: 0440
        items: [{key: cluster.json, path: cluster.json}]
    {{- if and .values.disk (not .values.disk.persistent) }}
    - name: disk
      {{- /* A supervisor fills what its file system has free. It cannot see an emptyDir's limit, past which its pod is evicted. */}}
      {{- if not .values.disk.size }}
      emptyDir: {}
      {{- else if eq .role "supervisor" }}
      ephemeral:
        volumeClaimTemplate:
          spec:
            {{- include "sluice.claim" . | nindent 12 }}
      {{- else }}
      emptyDir: {sizeLimit: {{ quote .values.disk.size }}}
      {{- end }}
    {{- end }}
    {{- with .values.tlsSecrets }}
    - name: certificates
      projected:
        defaultMode: 0440
        sources:
          {{- range . }}
          - secret:
              name: {{ quote . }}
              items: [{key: tls.crt, path: {{ printf "%s.crt" . | quote }}}, {key: tls.key, path: {{ printf "%s.key" . | quote }}}]
          {{- end }}
    {{- end }}
{{- end }}

{{/* A StatefulSet gives a pod's successor the same name, so the cluster's lists do not fill with members that are gone. Its pods stay as they are if the part is held, or has their present template. */}}
{{- define "sluice.statefulSet" -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "sluice.metadata" . | nindent 2 }}
spec:
  replicas: {{ dig "replicas" 1 .values }}
  serviceName: {{ include "sluice.name" . }}
  podManagementPolicy: Parallel
  updateStrategy:
    type: RollingUpdate
    rollingUpdate: {partition: {{ if .held }}{{ .values.replicas }}{{ else }}0{{ end }}}
  selector:
    matchLabels:
      {{- include "sluice.selector" . | nindent 6 }}
  template:
    {{- if .template }}
    {{- toYaml .template | nindent 4 }}
    {{- else }}
    {{- include "sluice.pod" . | nindent 4 }}
    {{- end }}
  {{- if .values.disk.persistent }}
  volumeClaimTemplates:
    - metadata: {name: disk}
      spec:
        {{- include "sluice.claim" . | nindent 8 }}
  {{- end }}
{{- end }}

{{/* The part also has port, and target, which names one of the pod's ports. */}}
{{- define "sluice.service" -}}
apiVersion: v1
kind: Service
metadata:
  {{- include "sluice.metadata" . | nindent 2 }}
  {{- with dig "service" "annotations" dict .values }}
  annotations: {{ toJson . }}
  {{- end }}
spec:
  type: {{ dig "service" "type" "ClusterIP" .values }}
  {{- if eq .role "store" }}
  # `sluice store accept` must reach a store that is not ready.
  publishNotReadyAddresses: true
  {{- end }}
  selector:
    {{- include "sluice.selector" . | nindent 4 }}
  ports:
    - {name: {{ .target }}, port: {{ .port }}, targetPort: {{ .target }}}
{{- end }}

{{- define "sluice.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "sluice.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      {{- include "sluice.selector" . | nindent 6 }}
{{- end }}
