# An image built from ops/Dockerfile.
image: ""

# The counts of replicas, mirrors, gateways and dispatchers must be those given to `tally init`.
replica:
  count: 5
  resources:
    requests: { cpu: 4, memory: 16Gi }
  disk: 1Ti
  storageClass: ""
mirror:
  count: 0
  resources:
    requests: { cpu: 4, memory: 16Gi }
  disk: 256Gi
  storageClass: ""
gateway:
  count: 2
  resources:
    requests: { cpu: 4, memory: 8Gi }
  # Holds accepted payments until they commit. A full queue takes 2 GiB, and so do the copies for others.
  disk: 8Gi
  storageClass: ""
  # Each gateway has its own address, for TCP and UDP.
  serviceType: LoadBalancer
  # Replaces what the chart works out for EKS and GKE: `udp`, `class` and `annotations`.
  balancer: {}
  # An OpenTelemetry collector for traces, such as http://collector:4318.
  otlpEndpoint: ""
  # For wallets in browsers: see docs/browser.md.
  web:
    # With a domain, an ingress serves each gateway at https://gateway-N.DOMAIN.
    domain: ""
    ingressClass: ""
    # A secret with a public certificate for those names.
    tlsSecret: ""
    annotations: {}
    # The addresses or ranges of the proxies whose X-Forwarded-For is believed.
    trustedProxies: []
dispatcher:
  count: 2
  resources:
    requests: { cpu: 2, memory: 4Gi }
# They all run from the folder of prover-0.
prover:
  count: 2
  resources:
    requests: { cpu: 4, memory: 1Gi }
