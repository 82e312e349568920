"""The Protocol Buffers messages of the service `inference.GRPCInferenceService`, with the fields that a predictor uses.

They are built in a private pool. Generated code would register their names in the process's default pool, where a
plug-in's import of a client of the protocol would then fail.
"""

from typing import Any

from google.protobuf import descriptor_pool, message_factory
from google.protobuf.descriptor_pb2 import FieldDescriptorProto, FileDescriptorProto

PACKAGE_NAME = "inference"
# Each field is "[repeated|oneof] TYPE NAME NUMBER". On the wire, a map is a repeated message of a key and a value.
_MESSAGE_FIELDS = {
    "Empty": [],
    "Status": ["bool is_true 1"],
    "ModelName": ["string name 1", "string version 2"],
    "ServerMetadata": ["string name 1", "string version 2", "repeated string extensions 3"],
    "TensorMetadata": ["string name 1", "string datatype 2", "repeated int64 shape 3"],
    "ModelMetadata": [
        "string name 1",
        "repeated string versions 2",
        "string platform 3",
        "repeated TensorMetadata inputs 4",
        "repeated TensorMetadata outputs 5",
    ],
    "RepositoryIndexRequest": ["bool ready 2"],
    "ModelState": ["string name 1", "string version 2", "string state 3"],
    "RepositoryIndex": ["repeated ModelState models 1"],
    "ParameterValue": ["oneof int64 int64_param 2", "oneof string string_param 3", "oneof uint64 uint64_param 5"],
    "Parameter": ["string key 1", "ParameterValue value 2"],
    "TensorContents": [
        "repeated int32 int_contents 2",
        "repeated float fp32_contents 6",
        "repeated double fp64_contents 7",
        "repeated bytes bytes_contents 8",
    ],
    "Tensor": ["string name 1", "string datatype 2", "repeated int64 shape 3", "TensorContents contents 5"],
    "RequestedOutput": ["string name 1"],
    "InferRequest": [
        "string model_name 1",
        "string model_version 2",
        "string id 3",
        "repeated Parameter parameters 4",
        "repeated Tensor inputs 5",
        "repeated RequestedOutput outputs 6",
        "repeated bytes raw_input_contents 7",
    ],
    "InferResponse": [
        "string model_name 1",
        "string model_version 2",
        "string id 3",
        "repeated Parameter parameters 4",
        "repeated Tensor outputs 5",
        "repeated bytes raw_output_contents 6",
    ],
}


def _create_message_classes() -> dict[str, Any]:
    file = FileDescriptorProto(name="inference.proto", package=PACKAGE_NAME, syntax="proto3")
    for message_name, declarations in _MESSAGE_FIELDS.items():
        message = file.message_type.add(name=message_name)
        for declaration in declarations:
            *modifiers, type_name, name, number = declaration.split()
            label = "LABEL_REPEATED" if "repeated" in modifiers else "LABEL_OPTIONAL"
            field = message.field.add(name=name, number=int(number), label=label)
            if type_name in _MESSAGE_FIELDS:
                field.type, field.type_name = FieldDescriptorProto.TYPE_MESSAGE, f".{PACKAGE_NAME}.{type_name}"
            else:
                field.type = FieldDescriptorProto.Type.Value(f"TYPE_{type_name.upper()}")
            if "oneof" in modifiers:
                field.oneof_index = 0
        if any(field.HasField("oneof_index") for field in message.field):
            message.oneof_decl.add(name="choice")
    pool = descriptor_pool.DescriptorPool()
    descriptors = pool.AddSerializedFile(file.SerializeToString()).message_types_by_name
    return {name: message_factory.GetMessageClass(descriptor) for name, descriptor in descriptors.items()}


MESSAGE_CLASSES = _create_message_classes()
