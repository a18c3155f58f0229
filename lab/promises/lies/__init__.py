"""For each check, a change to a true record that must make it fail. doctor.py applies them."""

# Importing a module adds its lies to the catalog.
from lies import (
    answers,
    cellular,
    contacts,
    devices,
    episodes,
    feed,
    figures,
    forcing,
    forms,
    heartbeats,
    java_writes,
    layers,
    missing,
    operations,
    pushes,
    races,
    readings,
    recoveries,
    registry,
    service,
    stories,
    watches,
)
