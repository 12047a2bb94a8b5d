"""Makes POST /reset_prefix_cache fail if it has not emptied the cache. vLLM would return 200."""
from vllm.v1.core.block_pool import BlockPool


def report_failed_resets():
    reset = BlockPool.reset_prefix_cache

    def reset_or_raise(pool):
        if not reset(pool):
            raise RuntimeError("an open request holds blocks of the prefix cache")
        return True

    BlockPool.reset_prefix_cache = reset_or_raise
