"""ONNX Runtime on one thread, with its fused transformer operators, in float32 or with dynamic int8."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
from onnxruntime.quantization import quantize_dynamic
from onnxruntime.transformers.optimizer import optimize_model
from tokenizers import Tokenizer

from benchmarks.peers.hugging_face import MAX_TOKEN_COUNT


def load_onnx_encoder(
    onnx_path: Path, base_directory: Path, is_quantized: bool, work_directory: Path
) -> Callable[[list[str]], np.ndarray]:
    """Return a function from texts to their mean tokens."""
    path = work_directory / f"encoder-{is_quantized}.onnx"
    optimize_model(str(onnx_path), "bert").save_model_to_file(str(path))
    if is_quantized:
        quantize_dynamic(path, path, per_channel=True, extra_options={"DefaultTensorType": onnx.TensorProto.FLOAT})
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(path, options)
    tokenizer = Tokenizer.from_file(str(base_directory / "tokenizer.json"))
    tokenizer.enable_padding()
    tokenizer.enable_truncation(MAX_TOKEN_COUNT)

    def encode_texts(texts: list[str]) -> np.ndarray:
        encodings = tokenizer.encode_batch_fast(texts)
        token_ids, mask = (
            np.array([item.ids for item in encodings]),
            np.array([item.attention_mask for item in encodings]),
        )
        inputs = {"input_ids": token_ids, "attention_mask": mask, "token_type_ids": np.zeros_like(mask)}
        shares = (mask / mask.sum(1, keepdims=True)).astype(np.float32)
        return (shares[:, np.newaxis] @ session.run(None, inputs)[0])[:, 0]

    return encode_texts
