"""Makes vLLM use its own compiler backend and compile cache on a CPU, as it does on a GPU."""
from typing import Any


def enable_piecewise_compilation() -> None:
    from vllm.compilation.pass_manager import PostGradPassManager
    from vllm.platforms.cpu import CpuPlatform
    update_config = CpuPlatform.check_and_update_config

    def update_config_except_compilation(vllm_config: Any) -> None:
        config = vllm_config.compilation_config
        level, config.level = config.level, 0
        update_config(vllm_config)
        config.level, config.compile_sizes = level, []

    CpuPlatform.check_and_update_config = staticmethod(update_config_except_compilation)
    CpuPlatform.opaque_attention_op = staticmethod(lambda: True)
    # The passes need CUDA operators.
    PostGradPassManager.configure = lambda manager, config: setattr(manager, "pass_config", config.compilation_config.pass_config)
    PostGradPassManager.__call__ = lambda manager, graph: None
    PostGradPassManager.uuid = lambda manager: "no passes"
