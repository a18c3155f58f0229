"""Runs the cluster, its load and its faults, and records what happens. It judges nothing."""
