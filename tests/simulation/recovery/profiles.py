"""The mix of a seed. The later ranges of seeds concentrate on paths that the first reaches rarely."""

from typing import NamedTuple

# The seeds from this one on recover.
FIRST_RECOVERY_SEED = 2_000_000
SEEDS_PER_PROFILE = 100_000
# After these the operator just starts the cluster, if it has an archive, and restores it only if it refuses.
START_KINDS = ("rollback", "empty disks", "lost ledger", "old ledger")
KINDS = (*START_KINDS, "rollback", "no damage", "discarded records", "lost metadata", "old metadata", "lost objects")


class Profile(NamedTuple):
    kinds: tuple[str, ...] = KINDS
    archive_probability: float = 0.7
    retention_probability: float = 0.4
    ensembles_probability: float = 0.5
    # Of the seeds with ensembles, those that replace the promoted one. The others make random changes.
    replacement_probability: float = 0.5
    # That a restore which has succeeded is run again.
    repetition_probability: float = 0.3
    # That the restore uses the oldest backup, and not a random one or none.
    first_backup_probability: float = 0.2
    # The layout of a replacement. With the defaults, it usually has an empty shard.
    min_shard_count: int = 3
    layout_seed: int = 15


_REPLACEMENT = Profile(ensembles_probability=1, replacement_probability=1, first_backup_probability=1)
PROFILES = {
    "any": Profile(),
    "intact replacement": _REPLACEMENT._replace(kinds=("no damage",)),
    "lost replacement": _REPLACEMENT._replace(kinds=("discarded records", "lost objects"), repetition_probability=1),
    "retention": Profile(("rollback",), archive_probability=1, retention_probability=1, ensembles_probability=0),
    "lost ledger": Profile(("lost ledger", "old ledger"), archive_probability=0, repetition_probability=1),
    "old metadata": Profile(("no damage", "old metadata"), ensembles_probability=0),
    "dense replacement": Profile(ensembles_probability=1, replacement_probability=1, min_shard_count=2, layout_seed=7),
}


def get_first_seed(profile_name):
    return FIRST_RECOVERY_SEED + SEEDS_PER_PROFILE * list(PROFILES).index(profile_name)


def get_profile(seed):
    return list(PROFILES.values())[(seed - FIRST_RECOVERY_SEED) // SEEDS_PER_PROFILE % len(PROFILES)]
