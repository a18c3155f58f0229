"""Holds a finished record to the promises."""
