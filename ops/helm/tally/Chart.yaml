apiVersion: v2
name: tally
description: A Tally network, from the folders that `tally init` makes
version: 0.6.0
kubeVersion: ">=1.26.0-0"
