"""`expunge rotate-secrets`."""

from pathlib import Path

from expunge.cli.output import print_result
from expunge.cluster.credentials import change_secrets
from expunge.cluster.rotation import RotationStep, SecretName, rotate_secret
from expunge.config import Secrets
from expunge.errors import InvalidInputError

NEXT_ACTIONS: dict[RotationStep, str] = {
    "add": "Then give clients the tokens in next_values, publish `expunge receipt-key` again, and run `switch`.",
    "switch": "Run `retire` once no client uses a token in previous_values.",
    "retire": "The old values are then refused.",
}


def run_rotate_secrets(step: RotationStep, /, *names: SecretName, file: Path, json: bool = False) -> None:
    """Replace tokens or the receipt key without a restart or a failed request. Run `wait-secrets` after each step.

    Parameters
    ----------
    step
        In this order: add accepts a new value, switch makes the cluster use it, and retire removes the old one.
    names
        The fields of the secrets file to rotate.
    file
        The secrets file, which is changed in place.
    json
        Print the result as JSON.
    """
    if not names:
        raise InvalidInputError("name at least one field of the secrets file, such as internal_token")
    changed_names = []

    def rotate_secrets(secrets: Secrets) -> Secrets:
        for name in names:
            if (rotated_secrets := rotate_secret(secrets, name, step)) != secrets:
                changed_names.append(name)
            secrets = rotated_secrets
        return secrets

    change_secrets(file, rotate_secrets)
    lines = []
    if changed_names:
        lines.append(f"Updated {file}. Copy it to every machine, and run `expunge wait-secrets`. {NEXT_ACTIONS[step]}")
    if unchanged_names := [name for name in names if name not in changed_names]:
        lines.append(
            f"Nothing changed for {', '.join(unchanged_names)}: `{step}` was already the last step. The current value"
            f" stays valid{'; to replace it, start with `add`' if step == 'retire' else ''}."
        )
    result = {"secrets_file": file, "step": step, "names": names, "unchanged_names": unchanged_names}
    print_result(result, "\n".join(lines), json)
