"""A lie about what a recovery forced."""

from checks.forcing import CHECK, recoveries
from lies.catalog import first, lie
from lies.patient import Patient


@lie(*CHECK)
def force_a_sound_shard(patient: Patient) -> None:
    plain = first(command for command in recoveries(patient.history) if "--lost" not in command["words"])
    plain["output"] = "Group 4 (parking-bay) goes on from its replica on s1.\n"
