# Checking the structure of 0.5.0

## The deleted scripts
