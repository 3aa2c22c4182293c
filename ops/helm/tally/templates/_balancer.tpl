{{/*
What a gateway's load balancer needs on this cloud, as YAML. One that cannot take TCP and UDP on
one port would never be made, so it gets TCP alone. Phones then pay a round trip or two later.
*/}}
{{- define "tally.balancer" -}}
{{- $version := .Capabilities.KubeVersion.Version }}
{{- $cloud := eq .Values.gateway.serviceType "LoadBalancer" | ternary $version "" }}
{{- if and (contains "-eks-" $cloud) (.Capabilities.APIVersions.Has "elbv2.k8s.aws/v1beta1") }}
udp: true
class: service.k8s.aws/nlb
annotations:
  service.beta.kubernetes.io/aws-load-balancer-scheme: internet-facing
  service.beta.kubernetes.io/aws-load-balancer-nlb-target-type: ip
  service.beta.kubernetes.io/aws-load-balancer-enable-tcp-udp-listener: "true"
{{- else if contains "-eks-" $cloud }}
udp: false
advice: Install the AWS Load Balancer Controller
annotations:
  service.beta.kubernetes.io/aws-load-balancer-type: nlb
{{- else if and (contains "-gke." $cloud) (semverCompare ">=1.34.2-0" $version) }}
udp: true
class: networking.gke.io/l4-regional-external
{{- else if contains "-gke." $cloud }}
udp: false
advice: Use a cluster that was made with GKE 1.34.2 or later
{{- else }}
udp: true
{{- end }}
{{- end }}
