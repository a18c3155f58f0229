# Build it from deploy/Dockerfile, and push it to a registry of yours.
image: ""

# Five servers survive any two failures at once.
servers: 5

# The secret that holds ca.pem, server.pem and operator.token.
credentialsSecret: harbinger-credentials

# For each server. These suit two million sensors: see docs/operating/sizing.md. Leave 1 GiB of memory beside the heap.
cores: 4
heap: 4g
memory: 5Gi
disk: 20Gi
storageClass: ""

# More options for `harbinger index`, such as --allow-origin=https://app.example.org.
options: []
