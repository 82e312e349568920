"""The MLServer peer. It reads and writes tensor data directly, which is faster than the codecs."""

from mlserver import MLModel
from mlserver.types import InferenceRequest, InferenceResponse, ResponseOutput
from served_model import compute_scores


class ExpungeModel(MLModel):
    async def predict(self, payload: InferenceRequest) -> InferenceResponse:
        # Over gRPC, the elements are bytes.
        texts = [text if isinstance(text, str) else text.decode() for text in payload.inputs[0].data.root]
        scores = compute_scores(texts).tolist()
        output = ResponseOutput(name="score", shape=[len(scores), 1], datatype="FP64", data=scores)
        return InferenceResponse(model_name=self.name, outputs=[output])
