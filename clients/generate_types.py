#!/usr/bin/env python3
"""Generates the types of both clients from the OpenAPI document. With --check, it only fails if they are stale."""

import argparse
import json
import re
import subprocess
import sys
from pathlib import Path
from typing import Any

CLIENTS_DIRECTORY = Path(__file__).resolve().parent
OPENAPI_FILE = CLIENTS_DIRECTORY.parent / "server/src/main/resources/io/arcstore/server/gateway/openapi.json"

# The routes that the clients call. They get the schemas that these refer to.
CLIENT_PATHS = [
    "/v1/read",
    "/v1/get",
    "/v1/scan",
    "/v1/query",
    "/v1/feeds/{name}/read",
    "/v1/batch",
    "/v1/transaction",
    "/v1/routes",
]

PYTHON_TYPES = {"string": "str", "integer": "int", "number": "float | Decimal", "boolean": "bool", "null": "None"}
PYTHON_HEADER = '''"""Generated from the OpenAPI document by clients/generate_types.py. Do not edit."""

from decimal import Decimal
from typing import Any, Literal, NotRequired, TypeAlias, TypedDict
'''

Schema = dict[str, Any]


def collect_schemas(document: Schema, node: object, schemas: dict[str, Schema]) -> None:
    """Adds the schemas that `node` refers to, each after those that it refers to itself."""
    for kind, name in re.findall(r'"#/components/(\w+)/(\w+)"', json.dumps(node)):
        component = document["components"][kind][name]
        collect_schemas(document, component, schemas)
        if kind == "schemas":
            schemas.setdefault(name, component)


def format_python_type(name: str, schema: Schema, definitions: list[str]) -> str:
    """An object becomes the class `name`, which is appended to `definitions`."""
    if "$ref" in schema:
        return str(schema["$ref"]).rsplit("/", 1)[1]
    if "enum" in schema:
        return f"Literal{json.dumps(schema['enum'])}"
    if "oneOf" in schema:
        return " | ".join(format_python_type(name, variant, definitions) for variant in schema["oneOf"])
    match schema.get("type"):
        case None:
            return "Any"
        case list(type_names):
            return " | ".join(format_python_type(name, {**schema, "type": each}, definitions) for each in type_names)
        case "array":
            return f"list[{format_python_type(f'{name}Item', schema['items'], definitions)}]"
        case "object":
            definitions.append(format_python_class(name, schema, definitions))
            return name
        case type_name:
            return PYTHON_TYPES[type_name]


def format_python_class(name: str, schema: Schema, definitions: list[str]) -> str:
    """The functional form also permits a field that is a keyword, such as `if`."""
    lines = []
    for field, field_schema in schema["properties"].items():
        field_type = format_python_type(name + field.title().replace("_", ""), field_schema, definitions)
        is_required = field in schema.get("required", [])
        lines.append(f'    "{field}": {field_type if is_required else f"NotRequired[{field_type}]"},\n')
    return f'{name} = TypedDict("{name}", {{\n{"".join(lines)}}})\n'


def generate_python(schemas: dict[str, Schema]) -> str:
    definitions = [PYTHON_HEADER]
    for name, schema in schemas.items():
        python_type = format_python_type(name, schema, definitions)
        if python_type != name:
            definitions.append(f"{name}: TypeAlias = {python_type}\n")
    return "\n".join(definitions)


def generate_typescript(document: Schema, schemas: dict[str, Schema]) -> str:
    return subprocess.run(
        [CLIENTS_DIRECTORY / "typescript/node_modules/.bin/openapi-typescript", "--default-non-nullable=false"],
        input=json.dumps({"openapi": document["openapi"], "components": {"schemas": schemas}}),
        stdout=subprocess.PIPE,
        text=True,
        check=True,
    ).stdout


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true")
    is_check = parser.parse_args().check
    document = json.loads(OPENAPI_FILE.read_text())
    schemas: dict[str, Schema] = {}
    collect_schemas(document, [document["paths"][path] for path in CLIENT_PATHS], schemas)
    for relative_path, content in {
        "typescript/src/openapi.ts": generate_typescript(document, schemas),
        "python/src/arcstore/_openapi.py": generate_python(schemas),
    }.items():
        file = CLIENTS_DIRECTORY / relative_path
        if not is_check:
            file.write_text(content)
        elif file.read_text() != content:
            sys.exit(f"{file} is stale; run 'npm ci' in clients/typescript, and then clients/generate_types.py")


if __name__ == "__main__":
    main()
