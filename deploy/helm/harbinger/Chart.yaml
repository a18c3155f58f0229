apiVersion: v2
name: harbinger
description: The index servers of a Harbinger cluster
version: 0.5.0
appVersion: 0.5.0
