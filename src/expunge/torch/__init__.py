"""Makes a plug-in of a PyTorch module (docs/guides/use-pytorch.md). It needs the extra `expunge[torch]`."""

from expunge.torch.batches import Batch
from expunge.torch.model import TorchModel

__all__ = ["Batch", "TorchModel"]
