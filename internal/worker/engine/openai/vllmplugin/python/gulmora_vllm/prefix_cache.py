"""Makes POST /reset_prefix_cache fail if it has not emptied the cache. vLLM would return 200."""
from typing import Any

is_reporting = False


def report_failed_resets() -> None:
    global is_reporting
    from vllm.v1.core.block_pool import BlockPool
    reset = BlockPool.reset_prefix_cache

    def reset_or_raise(pool: Any) -> bool:
        if not reset(pool):
            raise RuntimeError("an open request holds blocks of the prefix cache")
        return True

    BlockPool.reset_prefix_cache, is_reporting = reset_or_raise, True
