"""The former location of `services/process_group.py`."""

from expunge.services.process_group import ProcessGroup

__all__ = ["ProcessGroup"]
