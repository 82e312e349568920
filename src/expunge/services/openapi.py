"""Builds the OpenAPI document from the route tables and the msgspec types of their bodies."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from importlib.metadata import version as get_package_version
from typing import Any

import msgspec

from expunge.api import ErrorBody
from expunge.config import Scope
from expunge.transport.secrets_file import TOKEN_NAMES

OPENAPI_VERSION = "3.1.0"
_SCHEMA_REFERENCE = "#/components/schemas/{name}"
_PATH_PARAMETER = re.compile(r"\{(\w+)(:int)?\}")
_ERROR_DESCRIPTION = (
    "400: invalid input, and nothing was applied. 401 and 403: a bad token. 413: the body is too large. "
    "429 and 503 carry Retry-After. Every request is safe to repeat."
)

# The msgspec type of a JSON body, or the media type of any other.
Content = type | str
Json = dict[str, Any]


@dataclass(frozen=True)
class Contract:
    """What a route takes and answers."""

    response: Content | None = None
    # Alternatives.
    bodies: Sequence[Content] = ()
    query: type | None = None
    # Descriptions of the optional request headers, and of the statuses besides 200 whose body is `response`.
    headers: Mapping[str, str] = field(default_factory=dict)
    other_statuses: Mapping[int, str] = field(default_factory=dict)
    # Alternatives to `response`, which the query selects.
    other_responses: Sequence[Content] = ()


@dataclass(frozen=True)
class Operation:
    method: str
    # Parameters are spelled `{name}` or `{name:int}`.
    path: str
    # None: the route needs no token.
    scope: Scope | None
    name: str
    description: str
    contract: Contract


def create_document(operations: Mapping[str, Sequence[Operation]], server_urls: Mapping[str, Sequence[str]]) -> Json:
    """Both arguments are keyed by role. A route that several roles serve must be the same on each."""
    schemas: Json = {}
    paths: dict[str, Json] = {}
    for role, role_operations in operations.items():
        for operation in role_operations:
            path_item = paths.setdefault(_PATH_PARAMETER.sub(r"{\1}", operation.path), {})
            item = path_item.setdefault(operation.method.lower(), _describe_operation(operation, schemas))
            item["tags"].append(role)
            item["servers"] += [{"url": url, "description": role} for url in server_urls[role]]
    security_schemes = {name: {"type": "http", "scheme": "bearer"} for name in TOKEN_NAMES.values()}
    return {
        "openapi": OPENAPI_VERSION,
        "info": {"title": "Expunge", "version": get_package_version("expunge")},
        "tags": [{"name": role} for role in operations],
        "paths": paths,
        "components": {"schemas": schemas, "securitySchemes": security_schemes},
    }


def _describe_operation(operation: Operation, schemas: Json) -> Json:
    contract = operation.contract
    content = _describe_content([contract.response, *contract.other_responses] if contract.response else [], schemas)
    descriptions = {200: "Success.", **contract.other_statuses}
    responses = {str(status): {"description": text, "content": content} for status, text in descriptions.items()}
    responses["default"] = {"description": _ERROR_DESCRIPTION, "content": _describe_content([ErrorBody], schemas)}
    scopes: list[Scope] = [] if operation.scope is None else [operation.scope, "admin"]
    item: Json = {
        "operationId": operation.name,
        "description": operation.description,
        "tags": [],
        "servers": [],
        "security": [{TOKEN_NAMES[scope]: []} for scope in dict.fromkeys(scopes)],
        "parameters": _list_parameters(operation),
        "responses": responses,
    }
    if contract.bodies:
        item["requestBody"] = {"required": True, "content": _describe_content(contract.bodies, schemas)}
    return item


def _list_parameters(operation: Operation) -> list[Json]:
    parameters: list[Json] = [
        {"name": name, "in": "path", "required": True, "schema": {"type": "integer" if converter else "string"}}
        for name, converter in _PATH_PARAMETER.findall(operation.path)
    ]
    if query_type := operation.contract.query:
        properties = msgspec.json.schema_components([query_type])[1][query_type.__name__]["properties"]
        parameters += [{"name": name, "in": "query", "schema": schema} for name, schema in properties.items()]
    return parameters + [
        {"name": name, "in": "header", "description": description, "schema": {"type": "string"}}
        for name, description in operation.contract.headers.items()
    ]


def _describe_content(alternatives: Sequence[Content], schemas: Json) -> Json:
    """Return the media types of `alternatives`, and add the schemas that they refer to to `schemas`."""
    content: Json = {item: {} for item in alternatives if isinstance(item, str)}
    if json_types := [item for item in alternatives if not isinstance(item, str)]:
        references, components = msgspec.json.schema_components(json_types, ref_template=_SCHEMA_REFERENCE)
        for name, schema in components.items():
            if schemas.setdefault(name, schema) != schema:
                raise ValueError(f"two different body types are named {name}")
        content["application/json"] = {"schema": references[0] if len(references) == 1 else {"oneOf": references}}
    return content
