"""A stand-in for the next release: this source, with each kind of change that docs/internals/upgrades.md allows.

- Every positional struct, whether a message or stored, has one more field.
- The configuration has one more key.
- From cluster version 2 on, each ingest sends a new message, and the leader stores its count under a new key. The
  status has that count among its warnings.
"""

import ast
import shutil
from pathlib import Path

from expunge.format_versions import MAX_CLUSTER_VERSION

REPOSITORY_DIRECTORY = Path(__file__).parents[1]
COUNT_WARNING_PREFIX = "Counted ingests: "
_EXTENDED_MODULES = ("protocol.py", "formats.py", "catalog.py", "control/state/entities.py")
_BASE_NAMES = {"Message", "Request", "Generic"}
_ADDITIONS = {
    "protocol.py": """
class CountIngest(Request[None], frozen=True):
    pass
""",
    "control/machine.py": """
_handle_request = ControlMachine.handle_request

def _handle_next_request(self, request):
    if isinstance(request, protocol.CountIngest):
        self.header.next_field += 1
        self.write_batch.save("next-key", self.header.next_field)
        self._save_header()
    return _handle_request(self, request)

ControlMachine.handle_request = _handle_next_request
""",
    "control/status/summary.py": f"""
_list_released_warnings = _list_warnings

def _list_warnings(machine, *arguments):
    count_warning = f"{COUNT_WARNING_PREFIX}{{machine.header.next_field - 1}}"
    return [*_list_released_warnings(machine, *arguments), count_warning]
""",
    "services/leader_client.py": f"""
from expunge import protocol

_call = LeaderClient.call

async def _call_and_count(self, request, *arguments, **keywords):
    reply = await _call(self, request, *arguments, **keywords)
    if isinstance(request, protocol.OpenIngest) and reply.catalog.cluster_version > {MAX_CLUSTER_VERSION}:
        await _call(self, protocol.CountIngest())
    return reply

LeaderClient.call = _call_and_count
""",
}


def create_next_build(directory: Path) -> Path:
    """Write the build to `directory`, and return that. Its `src` belongs on PYTHONPATH."""
    for name in ("src", "deploy"):
        # The kernel cache is valid only for files that keep their modification times.
        shutil.copytree(REPOSITORY_DIRECTORY / name, directory / name)
    package_directory = directory / "src" / "expunge"
    for name in _EXTENDED_MODULES:
        _append_fields(package_directory / name)
    _append_fields(package_directory / "config.py", class_name="ServingConfig")
    additions = _ADDITIONS | {"format_versions.py": "\nMAX_CLUSTER_VERSION += 1\n"}
    for name, source in additions.items():
        with (package_directory / name).open("a") as file:
            file.write(source)
    return directory


def _append_fields(path: Path, class_name: str | None = None) -> None:
    module = ast.parse(path.read_text())
    for item in module.body:
        if isinstance(item, ast.ClassDef) and (item.name == class_name if class_name else _is_positional(item)):
            item.body += ast.parse("next_field: int = 1").body
    path.write_text(ast.unparse(module))


def _is_positional(definition: ast.ClassDef) -> bool:
    base_names = {ast.unparse(base).partition("[")[0] for base in definition.bases}
    has_keyword = any(keyword.arg == "array_like" for keyword in definition.keywords)
    return definition.name not in _BASE_NAMES and (has_keyword or bool(base_names & _BASE_NAMES))
