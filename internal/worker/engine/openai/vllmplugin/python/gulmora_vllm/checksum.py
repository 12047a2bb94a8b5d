"""Hashes tensors on their own device, at a speed that its memory bounds."""
import functools
import hashlib

import torch

BLOCK_WORD_COUNT = 4096
BLOCK_BYTES = 4 * BLOCK_WORD_COUNT
# The products of one chunk take twice its size. A CPU's chunk fits its cache, and an accelerator's amortizes the kernel launches.
CPU_CHUNK_BLOCK_COUNT = 16
ACCELERATOR_CHUNK_BLOCK_COUNT = 4096


@functools.cache
def get_multipliers(device: torch.device) -> torch.Tensor:
    random_bytes = bytearray(hashlib.shake_128(b"gulmora").digest(8 * BLOCK_WORD_COUNT))
    return torch.frombuffer(random_bytes, dtype=torch.int64).to(device)


def get_bytes(tensor: torch.Tensor) -> torch.Tensor:
    """Returns the elements in row-major order, aligned to 4 bytes."""
    data = tensor.detach()
    # Devices cannot copy every type of one byte.
    data = (data.view(torch.uint8) if data.element_size() == 1 else data).contiguous().view(-1)
    data = data.as_strided(data.shape, [1]).view(torch.uint8)
    return data.clone() if data.storage_offset() % 4 else data


def compute_checksum(value: torch.Tensor | float) -> bytes:
    """Multiplies each 32-bit word of a block by a random 64-bit number of its index, and hashes the blocks' sums.

    Two different blocks, such as two orders of the same words, have one sum with a probability of at most 2^-32.
    """
    if not isinstance(value, torch.Tensor):
        return hashlib.sha256(repr(value).encode()).digest()
    digest = hashlib.sha256(f"{value.dtype} {tuple(value.shape)}".encode())
    data = get_bytes(value)
    blocks, rest = data.tensor_split([len(data) - len(data) % BLOCK_BYTES])
    if len(blocks):
        chunk_block_count = CPU_CHUNK_BLOCK_COUNT if data.is_cpu else ACCELERATOR_CHUNK_BLOCK_COUNT
        chunks = blocks.view(torch.int32).view(-1, BLOCK_WORD_COUNT).split(chunk_block_count)
        # A new tensor for each chunk would cost a CPU more in page faults than in arithmetic.
        products, multipliers = torch.empty_like(chunks[0], dtype=torch.int64), get_multipliers(data.device)
        digest.update(torch.cat([products[:len(chunk)].copy_(chunk).mul_(multipliers).sum(1) for chunk in chunks]).cpu().numpy())
    digest.update(rest.cpu().numpy())
    return digest.digest()


def combine_checksums(checksums: dict[str, bytes]) -> str:
    return hashlib.sha256(repr(sorted(checksums.items())).encode()).hexdigest()
