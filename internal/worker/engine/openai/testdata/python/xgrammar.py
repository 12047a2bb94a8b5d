"""The CPU installation of vLLM lacks xgrammar, whose one kernel it needs for every grammar backend."""
import torch


def apply_token_bitmask_inplace(logits: torch.Tensor, bitmask: torch.Tensor, indices: list[int] | None = None) -> None:
    token_ids = torch.arange(logits.shape[1])
    for row in range(len(logits)) if indices is None else indices:
        logits[row, (bitmask[row, token_ids // 32] >> (token_ids % 32)) & 1 == 0] = float("-inf")
