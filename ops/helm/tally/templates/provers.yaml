apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: prover
spec:
  # A stateful set only because provers want names that end in consecutive numbers.
  serviceName: prover
  podManagementPolicy: Parallel
  replicas: {{ .Values.prover.count }}
  selector:
    matchLabels: { app: tally, role: prover }
  template:
    {{- include "tally.pod" (dict "values" .Values "role" "prover" "node" "prover-0") | nindent 4 }}
