{{- /* A set for each node, so that a pod is given no other node's keys. */}}
{{- $balancer := mergeOverwrite (include "tally.balancer" . | fromYaml) .Values.gateway.balancer }}
{{- range $role := list "replica" "mirror" "gateway" "dispatcher" }}
{{- range $index := until (int (index $.Values $role).count) }}
{{- $node := printf "%s-%d" $role $index }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $node }}
  {{- if and (eq $role "gateway") $balancer.annotations }}
  annotations: {{ toJson $balancer.annotations }}
  {{- end }}
spec:
  selector: { app: tally, node: {{ $node }} }
  # Replicas become ready only by reaching each other, and wallets judge a gateway for themselves.
  publishNotReadyAddresses: true
  {{- if eq $role "gateway" }}
  type: {{ $.Values.gateway.serviceType }}
  {{- with $balancer.class }}
  loadBalancerClass: {{ . | quote }}
  {{- end }}
  {{- if ne $.Values.gateway.serviceType "ClusterIP" }}
  # A gateway must see each phone's own address.
  externalTrafficPolicy: Local
  {{- end }}
  ports:
    - { name: grpc, port: 7400 }
    {{- if $balancer.udp }}
    - { name: datagrams, port: 7400, protocol: UDP }
    {{- end }}
---
# For monitors and the operator's commands, since a load balancer opens every port that it is given.
apiVersion: v1
kind: Service
metadata:
  name: {{ $node }}-internal
spec:
  selector: { app: tally, node: {{ $node }} }
  publishNotReadyAddresses: true
  {{- end }}
  ports:
    - { name: grpc, port: 7400 }
    - { name: metrics, port: 7401 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $node }}
spec:
  serviceName: {{ $node }}
  replicas: 1
  # Otherwise an upgrade of the chart would restart every node at once.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: tally, node: {{ $node }} }
  template:
    {{- include "tally.pod" (dict "values" $.Values "role" $role "node" $node) | nindent 4 }}
  {{- if eq $role "replica" "mirror" "gateway" }}
  volumeClaimTemplates:
    - metadata: { name: volume }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with (index $.Values $role).storageClass }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: { storage: {{ (index $.Values $role).disk }} }
  {{- end }}
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $role }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: tally, role: {{ $role }} }
{{- end }}
